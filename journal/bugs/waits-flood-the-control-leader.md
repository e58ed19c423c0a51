# Long waits flood the control leader

**Found by** [a profile on 800 cores](../what-limits-short-calls.md).

**How it showed.** A hundred workers made fewer results than 32. The control thread spent 70% of its time in `Stalls`, its heap grew to 2 GB, and dealing stopped for up to three seconds at a time.

**Cause.** To find cycles, each worker reported every wait of over a second, or 2,000 at each look while its calls were ending. One slow shard makes millions of waits that old. The graph was then always full, and was halved and searched again and again.
That delayed everything else on the thread, and so made more waits long. It may be the crawl of [bug 7.11](7.11-stalls-and-growth.md), which also had 800 cores, but no profile of that exists.

**Options.**

| Option | Why not |
| --- | --- |
| Search on another thread | The reports would still grow with the fleet, and cross the control thread's links. |
| Wait longer before reporting | One call of a minute with a million waiters does the same harm, and every cycle is named later. |
| Drop reports at the hubs | A long cycle is never whole in a random sample. |

**Fix.** All workers together report 2,000 waits at each look: half their oldest, and half at random. The leader then asks all workers what the awaited calls wait for, 256 calls in each tenth of a second, and whoever holds one follows it as far as its own calls go.
A wait that never ends leads into a cycle, so any one will do, and the cost follows the length of the trail and not the size of the crowd. A wait does not expire while it leads to a fresh one, so a cycle may take any time to go round.

**Cost.** A cycle beside a large crowd of sound waits is found when a sample hits it or one of its waiters, which may take some looks. A worker's first sample has only 32 waits.

**Tests.** In the simulator's `cycle-in-crowd`, 50,000 waits on 100 workers gave the leader 25,009 reports a second before, and 4,030 after. The cycle of 200 beside them was found both times.
`RunScenarioTest` follows a cycle of 300 from one wait, for six times as long as a wait is kept.
