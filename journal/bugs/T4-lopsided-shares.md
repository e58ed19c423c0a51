# T4: the lopsided tree's 15% runs only under `--full`

Found by a reading of the history at ca269c89 (7d29e17c).

**What the strict form does today.** On 32 cores it passed four times of four, at loads from 50 to over 100. Held to two shared cores it failed, with shares from 3,108 to 4,483 calls around a mean of 3,749.

**The scheduler is not the cause.** The test counts calls that sleep for 1 ms as equal work. On two cores, 13 processes wait for a core for longer than that, and a worker that the system runs less rightly takes fewer calls.
On the same two cores, a tree of 3,000 leaves that sleep for 30 ms gave shares from 729 to 782, all within 5% of the mean.

**So it cannot enter the default run.** The tree has under 4 seconds of work for each worker, and one stall of a second moves that worker's share by a quarter. It stays unchanged under `--full`.

**As strict, in the default run,** `BalanceTest` requires the same 15% of the real scheduler on eight workers, whose clocks do not stall. It now does so for four seeds of the lopsided tree, and not one. In 20 seeds no worker was more than 2% off.

**Cost.** About 10 seconds.
