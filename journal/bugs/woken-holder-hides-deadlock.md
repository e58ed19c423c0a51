# A lock's holder was woken so often that its deadlock was never seen

**Found by** the second of two runs of the suite at 74f8c092. `BadProgramTest` ran `Customs`, whose functions recurse under locks, for five minutes. The thread dumps showed only idle slots, since they omit the calls' virtual threads.

**Wrong guesses.** I suspected the two newest changes near it, `BlockedWork` and `StrandThread.wake`. Reverting either might have passed by luck.

**Reproducing it.** Twelve renamed copies of the program ran two at a time, on clusters of three two-slot workers that shared four cores.

| Build | Ended | Still running after 30 s |
| --- | --- | --- |
| 74f8c092 | 67 | At least 3 |
| 02897ca5, before both suspects | 29 | 9 |
| With the fix | 84 | 0 |

An agent attached to a hung worker listed its strands. All had rested for 80 looks or more, but for one in each hung run. That one held a lock, had callees nested on its thread, and had rested for none. Its run made 30 steps a second.

**Cause.** A lock's holder runs its callee on its own thread. If the grant came before the scheduler asked that wait to look ahead, nothing answered the request while the callee ran. So the scheduler woke the thread again, about ten times a second for each outer wait.
`WaitGraph` takes a thread that has just run for one that can go on.

**Fix.** `Wait.wakeToFindWork` wakes a thread only once until it has looked.

**Test.** There is none yet. The fix was written again after its code and test were lost, and the table is of the first writing.
