# 7.2 A damaged member said nothing, so its shard waited for ever

**Found by** an independent tester, a model, at ca269c89 (`store/damaged-holder-of-floor`, `store/damaged-majority-never-resumes`).

**How it showed.** With every coordinator up, and one of five or two of three damaged, a shard had no leader, and 0 of 200 saved results came back.

**Cause.** A damaged member gave up its folder only if a majority held all that it had acknowledged. The others were waiting for the damaged member's report, or were damaged and waiting too.

**Fix.** A damaged member now answers its peers' question about its condition (`Recovery`). Once all answer, one that cannot start sets its folder aside and starts empty, provided that some holder is intact.
An empty member is a case that the protocol already handles. The folder may have entries that no other has, so it is kept until an operator removes it.

The tester suggested that any damaged member should answer as an empty one. With one flipped bit on each of three disks, that would start the shard from nothing. So with no intact holder it still waits,
as `KeptDataTest` requires, and the log gives the remedy.

**Test.** `HiddenDamageTest.twoOfThreeThatCannotStartAreRebuiltAndTheirFoldersAreKept`.

**Cost.** The disk that a kept folder takes.
