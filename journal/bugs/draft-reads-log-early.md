# A draft read a file before the earlier items had appended to it

**How it showed.** Each of 20 first answers counted the lines of a log, and then called a function that added one. Plain Java gives 0 to 19. The `map` gave `[5, 0, 6, ...]`, and those answers were kept for good.

**Cause.** A [draft](../drafts.md) was stopped before a line of its own, but any other call may append ahead of its turn.

| Option | Verdict |
| --- | --- |
| Check the files again before the adoption | The callees' lines are there by then and their results are saved, so the repeat in turn would count all 20. |
| Pass a stricter mark down to the callees | A callee is shared by its key with callers that have no such mark. |
| No drafts in a program whose functions can change files | A loader that gives a `Path` to a parser counts as such, so most loaders would be serial. |
| **Stop at the calls that could append** | Chosen, and the only one built. |

- A draft is stopped before it calls a function that handles files or has native code. That is the test by which `TurnRule` lets a call append.
- `main` notes which functions it calls. Once one of that kind is called during a trial, no further draft of that trial is adopted.
- A first answer whose own code both changes files and uses threads gets no draft, since nothing stops a line from another thread.
- A draft has no `Place`. The leader could otherwise give it a turn while its client was cut off, and let it change what a later draft had read. This was found by reading, and has no test.

**Not covered.** A file that a logging library writes. Its lines come in any order by design, and the tests' gates use one.

**Test.** `ItemTurnsTest.aFirstAnswerSeesWhatEarlierItemsHaveAppended`. Five of its seven cases fail without the fix, and the other two guard what already held. The two tests of drafts had gates that appended in a callee. They now meet through a logger, and still cannot end in order.
