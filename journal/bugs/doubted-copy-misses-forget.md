# A new stripe that restarted in doubt brought forgotten answers back

**Found by** a tester (a model) who was set on the fix of [1.6](1.6-dangling-content.md), which caused it.

**How it showed.** New machines restarted without their outside marks while they were copying, and the cluster then forgot. Once they were in use, 105 of 200 newer answers had their forgotten values again.

**Cause.** The copy put itself in doubt, with a ticket above its source's, and so ignored the source's next forgetting. I had thought of this while writing the fix, and decided that the mending afterwards would put it right. That looks only for missing content.

**Fix.** A source sends nothing to a copy that is in doubt by a ticket of its own. The logs say to empty the new machines' folders, which loses nothing.

**Test.** `SlicesTest.aCopyThatIsInDoubtByItselfIsRefused`.

**Cost.** The operator must start the copy again. It could do that by itself.
