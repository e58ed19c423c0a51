# A failure that may be a worker's own is tried elsewhere

**Problem.** One worker in 20 that lacked a mount or a property failed 12 runs of 12. A full or deleted cache was already handled, by the worker's leaving (bug 7.10).

**Design.** `LocalFailure` tells such a failure from its encoding: by the exception's type for a file or a native library, and by a sentence of the refusal for a setting. The header has no room for another kind.
The worker keeps its claim and asks the control leader, which remembers where the call has failed. The worker then fails the call as before, or releases it while the leader sends it to the worker that has failed least.
A client's lambda has no key, so its ticket moves instead. An error that names its workers is not tried again by the callers that it passes through.
After five failures that succeeded elsewhere, a worker is no longer told of the run, like one with another JDK.

| Option | Verdict |
| --- | --- |
| Carry the workers' names in claims and tasks, like crash counts | Not built. It changes the hottest messages, and a shard cannot send a call to a worker that has not asked. |
| Lend the call as usual | Not built. An idle lender takes a loan back after 60 ms, or steals it. A worker now waits 5 s, and asks for no work meanwhile. |
| Try every failure of circumstance again | Not built. A flaky database would get sound workers barred, one after another. |
| Deal the retry only to a worker that has asked for the run's calls | Built first. A call could use up its 12 failures before a slow worker first asked. |

**Measured** on 20 workers of 8 slots that shared three busy cores, with calls that sleep for 100 ms. All answers were right.

| Case | Seconds |
| --- | --- |
| 8,000 calls on sound workers, the cluster's first two runs | 13.6, 8.1 |
| One worker lacks the property | 6.6, 6.3 |
| The same, under 40 parents | 6.3, 6.0 |
| 60 first answers, which [run in turn](calls-out-of-turn.md), and one worker lacks the mount | 7.3 |

**Cost.** A call that fails everywhere runs three times, and up to 12 times if no other worker takes it up. A barred worker's parents begin again elsewhere. A call that succeeds pays for one test of a flag.

**Tests.** `LocalFailureScenarioTest`, `RetriesTest`, `LocalFailureTest` and `LocalFailuresTest`.

**Left out.** A new control leader learns the counts afresh. A failure of over 32 KB, or one that holds a `Ref`, is not tried again, and neither is a plain `IOException`, as from a full scratch disk, or a missing file that the body catches.
`status` and `health` named no barred worker until [sick nodes](sick-nodes.md) came.
