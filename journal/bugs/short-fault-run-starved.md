# The short fault run broke P4 in CI

**Found by** CI at d3a3e587. `FaultsTest.thePromisesHoldThroughAShortRun` had short calls answered after 10.2 to 11.0 seconds. With [one other test](mending-loses-dealt-calls.md), that had a whole landing refused.

**What we measured.** The run keeps about twelve cores busy. CI ran it in its first minutes, beside eight other clusters and the simulator, and it accepted 1,541 calls.

| Where | Calls accepted | Slowest short call |
| --- | --- | --- |
| Four earlier runs of the whole suite | 1,946 to 4,164 | 3.4 to 8.3 s |
| By itself, on a machine with a load of 45 | 3,571 | 3.5 s |
| The same with ca269c89, at a load of 66 | 6,006 | 4.2 s |
| Held to four of those busy cores | 1,335 | 49.7 s |

The logs of the last run show no stalled link, claim or election. The time follows the share of the processor.

**Cause.** There are two.

- Our fixes made the first call of a function on a worker dear. It compares static state, finds the program's constants and searches for first answers, in code that is not compiled yet.
  With ca269c89 calls began within the first second of the load. Now they begin after 2 to 4 seconds, and after 10 to 28 on four busy cores. The harness warms up only one function, and its first fault comes after 2 seconds.
- The test times by the clock, and its neighbours decided how much processor it got.

**What was done.** At first `bin/test` only ran the harness by itself, with the same limits, timing, load, faults and seed. An independent checker (a model) said that this removed the load that had failed the test,
and left the cause. That was so. For a while the run came twice: beside the other tests, where late calls counted as this known bug, and alone, where they failed.

I wrote that a profile showed three parts of like size, and no waste to cut. That was wrong.

## The second refusal, and the real cause

CI then refused 158e884c too, and this time the run failed by itself. It did so again at the first try on 16 idle cores, after 10.85 s.

The record showed what I had missed. Each copy of the program writes a file of its own, and each worker had written up to seven. So it was not the first call that was dear, but the first call of every copy, and there was a new copy every second or two.
The late call had run to its end in one copy, been thrown away, and run again in the next.

| Cause | Fix |
| --- | --- |
| The load cancels a run every second, and [a stopped call that has used a cache spoils its copy](half-made-caches.md). The only cache here was a `@Cache static final String`. | A final field that holds a string or a primitive is no use of a cache. Its initializer runs to its end, so nothing can leave it half made. |
| Each new copy read the class files and searched the code again. | The copies of a bundle share one `Catalog`. |
| Within a copy, the same search ran for four checks in a row, and on each of four slots at once. It was four fifths of a worker's samples, long after the start. | The catalog keeps each function's reach and static fields, and threads that ask together wait for one search. |

| Slowest short call | Before | With the last two fixes | With all three |
| --- | --- | --- | --- |
| On 16 cores, with a profiler | 14.1 s | 5.4 s | Not run |
| On 6 cores of a busy machine | Not run | 7.3 and 6.7 s | Not run |
| Beside all the other tests, at a load of about 70 | 10.2 to 11.0 s in CI | Not run | 3.8 s |

The first fix changes what the short run meets: its workers no longer load the program again. `FaultsTest.cancelsChangeNoAnswer` still does that, with real caches.

**Tests.** `ReloadTest` has both. Without the fixes, three of its six cases failed.

**Cost.** A program's catalog keeps the reaches of up to about 20,000 methods.

## The timers, and the last lock

A review named two more causes: timers that alone may take 6.5 to 8.6 s, and one lock around all analysis.

**The timers were left as they are.** Those two figures are the sums that `FailureTimes` holds under 10 s, and they are bounds.

| Chain | Sum | Why this fault takes less |
| --- | --- | --- |
| Silence, reclaiming, a loan | 4 + 1 + 1.5 = 6.5 s | A loan's time counts from the lending, so it runs out during the silence. That leaves 5 s. |
| A hub waits for an election, two dead addresses, reclaiming | 5 + 2 x 1.3 + 1 = 8.6 s | The hub must hear a majority and yet no leader for 5 s, whereas an election takes 2 s. After a loss to silence, a dead address gets 0.2 s and a frozen one 0.8 s. |

The simulator's `frozen-chain` freezes a worker, a hub and a leader at once, and code loads in no time there. In 200 seeds, the median one's slowest call was answered after 2.5 s, and the worst one's after 5.1 s, with 0.4 s of work.
Four of those seconds are the silence, which must outlast a pause of 3 s and a heartbeat of 0.45 s, so at most half a second could be cut. `RecoveryTimeTest` holds 30 seeds under 6 s.

**The lock is gone.** `Identities` analysed one function at a time, so a short call waited for the analysis of any other function, and its slot with it. Each function now has a lock of its own.
Only a first answer's earlier identities and drops are still worked out one at a time. `FirstCallsTest` holds one analysis at a gate and asks for another. With the one lock it failed 3 times of 3.
The gain in a real run was not measured.

`FaultsTest` again fails on any late call, with the same seed, load and limit.

**What remains.** The first call of a function with a large reach still takes about 2 seconds of processor on a new worker. A machine that is several times overloaded stretches that, as it does every other step.
The README lists overloaded machines under 7.1.
