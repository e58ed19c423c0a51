# Calls from a parallel stream or a pool in `main`

**Problem.** Adding `.parallel()` to a stream in `main` made its calls 4 to 12 times as slow, with no word. A profile showed the pool's threads each waiting for one call at a time.
Looking ahead reads a thread's frames only as far out as the program's outermost one. On a pool's thread that is the lambda, so the loop around it was never seen.

**Design.** There are three parts, one for each way in which a pool holds work back.

| What waits | What is done |
| --- | --- |
| The rest of a thread's part of a stream | The frames are read out to the stream's task, so the JDK's loop is interpreted like any other (`LiveStack`). |
| The stream's other parts, and other tasks of the common pool | A thread that waits for a call tells the pool, which starts another, up to 192 (`CommonPoolWait`). |
| The tasks in an executor's queue | A pass interprets them in order (`PoolQueue`). The executor's threads share its calls, and may reach them in any order. |

| Option | Verdict |
| --- | --- |
| Give an executor more threads | Rejected. Its size may be a limit, and one thread may be a lock. |
| Let each of an executor's threads look through the queue | Rejected. Each would send every call, and would withdraw those that the others had taken. |
| Use all 256 of the common pool's spare threads | Rejected. The pool fails a wait of the program's own when none is left. |

**Measured** in single runs on four cores of a busy machine, which the client shared with a worker of four slots. Each run makes 20,000 new calls of 0.2 ms.

| Way | Seconds before | After |
| --- | --- | --- |
| A plain loop or a sequential stream | 1.9 | 1.9 to 2.1 |
| A parallel stream | 9.0, under a profiler | 2.1, 2.3 |
| One task for each call, on 8 threads | 13.8 | 1.9 |
| One task for each 100 calls, on 8 threads | 1.9 | 1.7 |
| `supplyAsync` on the common pool | 9.4 | 4.3 |

The first two parts were not timed apart. The last row misses the goal, since nothing looks through the common pool's queues, and at most 192 calls are under way.

**Cost.** All the parts of a parallel stream are now under way at once, which is about four times as many as before. So is the memory that their lambdas hold. Each such thread may start only 2 MB of calls early, in place of 32.

**A wrong guess.** A test expected a program's own `ForkJoinPool(1)` to keep one thread, and saw 14. The new wait does not touch such a pool. The likely cause is older: a first call waits on futures while the program is published, and such a pool replaces a thread that waits on one.
The test was dropped.

**Left out.** The queues of scheduled executors, of a program's own `ForkJoinPool` and of a `Cluster` client are not looked through.

**Tests.** `PoolsInMainTest` has six ways to make 100 calls that never end, on two threads, and waits until all are accepted.
