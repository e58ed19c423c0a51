# Slow cores and slow links are judged too

*What was added here after 02897ca5 describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The problem

[The first design](sick-nodes.md) judged only what a process lacks: time in which it may run. It did not see cores that are ten times slower, or a network that delays or loses packets.
Both need a comparison of times, which we had passed over because load and arguments change those. And if the second copy of a call failed, its callers did not wait for the first.

## Cores

Only the last option was built, so the others have no figures.

| Like work | Verdict |
| --- | --- |
| A function's mean time on each worker | A worker that owns one dear subtree runs thousands of dear leaves in a row, and no count of calls tells that from slowness. |
| The same call on two workers | It is exact, but runs calls twice on a sound cluster. |
| A fixed loop in Java | It is slow until the JIT gets to it, which may take long on a full machine. |
| **A fixed piece of native work** | Chosen (`Yardstick`): Huffman coding of 2 KB, the best of three tries in each 400 ms. Checksums were passed over, since some processors have instructions for them. |

An idle core lowers its clock, so a slow try is followed by up to 30 ms of work, once in 5 s. A JVM without a JIT runs native code at full speed, so it reports a tenth of what it measures.

## Links

| Signal | Verdict |
| --- | --- |
| The kernel's round trips and retransmissions | No load on a process changes them, but they end at the first proxy or tunnel, and the simulator would not test them. Not built. |
| **An echo, less what its two ends can explain** | Chosen (`Echoes`). A hub sends five a second to each worker and each member of the control group. |

Each loop knows how late its regular sweeps were, how old its queue was, and how long it collected garbage. All of that in the last second is taken off, and so is the link's other data at 100 Mbit/s.
This errs on one side: an overloaded cluster cannot judge its network. A lost packet shows in only some echoes, so the measure is the fourth longest of 32.
A slow link has two ends. A worker is blamed if its hub's other links are quick, and a server if most of its links are slow while other hubs' are quick (`SlowLinks`).

We first gave echoes a patience of 10 ms, to save frames. But a frame's patience tells the other end how long it may sit on its answers. They now repeat the patience that the link has.

## Leaders that answer late

On 800 cores, a coordinator whose host stole half of its CPU queued two million claims in each shard, spent 30% of its time collecting them, and kept its leads. Half is above the limit of `starved`.
Hubs now follow one claim and one commit for each shard (`AnswerTimes`). We did not let that time decide alone. Workers bound what they have under way, so all of it queues at whichever shard is slightly slower, and then at the next.
That is reasoning, and was not measured. So the coordinator must also lose more time than its peers to stops, its host or collections (`SlowLeaders`). One that is late for another reason, such as a long merge, keeps its leads.
At most a minority of a stripe is set aside, and groups favour different successors.
The next run on 800 cores set aside five starved coordinators, and no sound one. 3,285 of its 809 million calls ran twice, probably at those changes of leader.

## A second copy's failure

| Option | Verdict |
| --- | --- |
| The shard keeps the failure | Callers on the failing worker never ask the shard, and a client's lambda has no key. |
| The failing worker asks the sick ones | Each level of callers would wait for the slowest node. |
| **Sick workers list what they run, and the control leader rules** | Chosen (`Copies`, `FirstCopies`). It uses the ruling that [local failures](local-failures.md) already wait for. |

A worker that is set aside is granted nothing, so a parent there whose children run elsewhere might never end. Only calls on its slots and their parents count as copies.
For an hour after a worker was set aside, each failure costs a round trip to the control leader.

## Results

In the simulator, with 20 workers, 3 hubs and 5 coordinators, over four seeds of a run of 20 s:

| Fault | Set aside after | Worker | Hub | Leader |
| --- | --- | --- | --- | --- |
| Cores of a tenth of the speed | 1.6 to 1.8 s | 99 to 100% of the time with it dead | 99% | 91 to 93% |
| A tenth of the packets lost | 1.7 to 4.7 s | 99% | 100 to 101% | 93 to 95% |
| Packets take up to 300 ms | 1.7 to 2.8 s | 99% | 100 to 102% | 93 to 101% |

No other node was set aside, and each came back.

On real processes every answer was right. Each cluster below had 5 coordinators, 2 hubs and 10 workers on 8 cores of an idle machine, and its calls sleep. A limping node ran for 10 ms in 200. The runs alternated, and none repeated a call.

| Node | Seconds with it limping | With it dead |
| --- | --- | --- |
| Worker | 25.4, 25.4, 24.5 | 26.3, 25.4, 25.4 |
| Hub | 23.6, 24.2, 23.3 | 26.6, 23.6, 24.4 |
| A shard's leader | 24.7, 24.6, 24.5 | 26.2, 24.1, 24.8 |
| The control leader | 25.9, 25.5, 23.8 | 27.7, 25.0, 25.1 |

These are single runs on four cores of a busy machine:

| Case | Result |
| --- | --- |
| 8,000 calls, where one worker in 20 lacks the mount, lacks a property or hangs on the mount | The answers came after 10.2, 5.8 and 9.4 s. |
| A coordinator runs for 170 ms in 500 | It was found `behind`, at 856 ms against 78, and its two shards went to two different peers. |
| A worker has `-Xint` | It was found `slow`, at 13%. |
| `delayed-hub`, `delayed-leader` and `lossy-worker` in the fault harness | Each was set aside, no other node was, and all five promises held. |
| `delayed-worker`, the first fault of that run | **It was not noticed.** Probably the cold cluster's own lag explained the delay away. |
| One of three workers shares its one core with a busy loop | **It was found `starved`, at 16 and 19%.** Its JVM had been told that it has two cores. What a process wants is now limited by the cores that it may use. |
| The same after that fix, twice | **One run still found it `starved`, at 23 to 29%, and repeated 14 of 27,513 calls. That was [fixed later](bugs/half-a-core-set-aside.md).** The other did not. In it, a short-lived JVM took part of the worker's half of the core, so a helper process that counts as a stranger is the likely cause. |
