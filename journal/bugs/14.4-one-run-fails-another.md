# One run hung or failed another

**Found by** testers (models).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A sound run waited for a call that was endless in another run's zone or jar. | The two share a key, and differ only by a stamp that comes with the result. | Undone: see below. | |
| That went on after the other run was cancelled. | Any waiter kept an attempt alive, and a new one had the first caller's bundle. | Only a waiter of its own bundle does, and a new one takes a waiter's. | `NeighbouringRunsTest` |
| A call failed beside a run that held most of the heap. | A full heap was not noticed on a pool's thread, or behind a class that it had broken. And a function's task ran in a child as if it held the claim. | Both move the call to a child, and such a task asks for its call there. | The same |
| A call of 8 s passed a limit of 10 s after another run's cancel. | Its two starts were added up. | Each start has the whole limit. | `CallLimitTest` |
| A short chain got a long one's depth error. | The error went to every waiter. | It names its run, and other runs ask again. | `CallsTest` |
| A failure never reached its caller, after a worker had been sick. | A ticket's key left out the run, so a stranger's long call passed for a copy. | The key has the run. | `SickNodeScenarioTest` |

Two other cures for the first were considered. A plain bound on the wait would run every long call twice when two runs differ in anything at all. Sending the waiter to a key made from the stamp so far needs no turns, but no rerun would find its result.

**Cost.** A granted call compares its callee with one waiter's.

**Undone.** Commit 49f61563 has a cure for the first, `VainWaits`, with which its cases were right. After 3 s a waiter asks what the holder's program has read so far, and begins its own attempt if it would turn that down.
Its 26 questions changed the history of seed 4 of `restarts`, which then broke the 10 seconds after three of four workers froze. That looks like [7.1](7.1-lost-work-waits.md), which about 6 seeds in 100 meet, but it was not traced to the end. The cure can come back once that seed passes with it.

**Left.** A call that is endless in one open run holds up another. A test that is expected to fail shows that for a first answer.
