# One run hung or failed another

**Found by** testers (models).

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A sound run waited for a call that was endless in another run's zone or jar. | The two share a key, and differ only by a stamp that comes with the result. | After 3 s the waiter asks what the holder's program has read so far. If it would turn that down, it begins its own attempt (`VainWaits`). | `NeighbouringRunsTest` |
| That went on after the other run was cancelled. | Any waiter kept an attempt alive, and a new one had the first caller's bundle. | Only a waiter of its own bundle does, and a new one takes a waiter's. | The same |
| A call failed beside a run that held most of the heap. | A full heap was not noticed on a pool's thread, or behind a class that it had broken. And a function's task ran in a child as if it held the claim. | Both move the call to a child, and such a task asks for its call there. | The same |
| A call of 8 s passed a limit of 10 s after another run's cancel. | Its two starts were added up. | Each start has the whole limit. | `CallLimitTest` |
| A short chain got a long one's depth error. | The error went to every waiter. | It names its run, and other runs ask again. | `CallsTest` |
| A failure never reached its caller, after a worker had been sick. | A ticket's key left out the run, so a stranger's long call passed for a copy. | The key has the run. | `SickNodeScenarioTest` |

Two other cures for the first were considered. A plain bound on the wait would run every long call twice when two runs differ in anything at all. Sending the waiter to a key made from the stamp so far needs no turns, but no rerun would find its result.

**Cost.** Two sound runs that differ in a setting, and meet in one long call on one worker, take it from each other in turns of growing length, and the unfinished turns are wasted.
While several runs are open and some wait is long, every worker hears up to four questions a second, with their answers. A granted call compares its callee with one waiter's.

**What the first fix broke.** A tester, which was a model, had two sound runs in two zones append to a report each. The attempt that lost ran again, so both reports had lines twice. Asking the holder whether it has appended would miss a call that appends at its end. So a function that may use files is never taken over, which `NeighbouringRunsTest.aCallThatAppendsIsNotTakenFromARunInAnotherTimeZone` shows. The stuck call of the first test now uses no file.

**Left.** Such a call or a first answer is never taken from a run that is still open, since it may be acting on the world. A test that is expected to fail shows that.
