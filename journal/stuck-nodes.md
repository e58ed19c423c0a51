# A stuck node starts again

## The problem

[A worker that deadlocked itself](bugs/10.1-worker-deadlocks-itself.md) stayed silent for good, since all that watches a worker ran on the thread that was stuck. Its dumps lacked the virtual threads, which held the lock.

## What counts as stuck

| Option | Verdict |
| --- | --- |
| No turn for some time by the clock | A paused process would restart as it woke. |
| No turn for so many naps of a watching thread | A pause counts once. But a thread that only naps is served well on a full machine, where a loop with work to do is not. |
| **30 naps of half a second in which the loop waits, or 60 s of its own CPU** | Chosen (`LoopWatch`). A starved loop can run, and gets no CPU. |

A loop that hangs in a system call looks starved, and is left to its peers, as before. A restart would meet the same disk.

## How it restarts

A worker has a supervisor. The servers of `up` have none, and giving them one would change the process that every tool signals. So a server runs its own command again with `execv`, and keeps its id and its log.
The JVM leaves its files and sockets open across that, so `close_range` marks them first. A kernel before 5.11 refuses, and each is then [marked by itself](cases-after-the-contract.md).

## The dump

We meant to use the JVM's own, but a worker runs with `jdk.trackAllThreads=false`, so that has none of its calls. Tracking them in tests alone would test another product. So the slots give their own list, and `SIGURG`, which other processes ignore, asks for it.

**Tests.** `LoopWatchTest`, and `StuckNodesTest`, in which an agent plants the faults in real nodes. `TestCluster` fails a test in which any other node has restarted in this way.

**Cost.** One volatile write in each loop every 100 ms.
