# A store read ahead for ever

**Found by** [a flood](../overloaded-coordinators.md) on a busy machine, in one run of two.

**How it showed.** A shard saved 73,000 results a second where it should have saved 275,000. Threads named `store-read` took 8.8 us for each, although every filter was in memory.

**Cause.** A new run's filter is searched in its file until it has been loaded. A few of those reads were slow, probably for want of a core, which turned `Readahead` on for the whole process. Only quick reads turn it off,
and once the filters were loaded there were no reads. Each batch of claims was then handed to 32 threads for nothing.

**Fix.** It acts only while some filter is not in memory. `IdleReadaheadTest` checks that. None of [three large clusters](../what-limits-short-calls.md) showed such threads.
