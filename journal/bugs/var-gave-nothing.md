# A run of the VaR model gave nothing

**How it showed.** On 32 idle cores, with one coordinator and one worker, [one of nine runs](../kept-layouts.md) was stopped after 20 s, where its like took 3.5 s.
Later one of three clusters hung in the same way, and so did the next three runs on it. About 200 smaller runs on four cores all ended. On 32 busy cores the tenth full-sized run hung, and gave dumps.

**Cause.** A call that had held memory took itself off the worker's count as it ended, on its own virtual thread and under its strand's monitor. Inside that it removed itself from a concurrent set.
If that set's bin was locked, the thread left its slot, and kept the monitor. A slot counts the memory of any thread that blocks, so it then waited for the monitor of the thread that only it could run.

That cost one call and one slot. But a second later the search for hung calls read the thread's stack, and the JDK hands a runnable thread to its scheduler again after such a read. That too needed the monitor, so the scheduling thread stopped, and the worker was lost for good.
The dump shows both threads at that monitor, and no platform thread as its owner. The set is the only thing inside it that can block.

**Fix.** The thread is [pinned while it takes those locks](10.1-worker-deadlocks-itself.md). An earlier fix, whose code is gone, had the slot take an ended strand off the count. The model has not been run again with the present one.
A thread that is handed over twice is now queued once. Before, two slots could have taken it at once.

**Test.** `StrandThreadTest` builds both states by hand.

**Wrong guesses.** We blamed an upload of the jars beside `main`, and reverted it. We then suspected a lost commit at the hub, and slots that were all pinned in class loading.
The second was ruled out by the later runs, since a cancel replaces a worker whose slots stay taken.
