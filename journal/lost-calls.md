# Lost calls go first

## The problem

P4 gives a lost worker's calls 10 seconds. An independent test killed one worker under a long stream of calls of 1.5 s, and they waited for 11 to 43 s.
Our harness had never seen it, because its streams had 64 calls of a moment each, so a lost call never met a queue.

Reading the path of a lost call showed five queues, and it was last or in the middle in each:

| Queue | What happened |
| --- | --- |
| The control leader's | Lost calls went to the front of the common queue, but each hub was served from its own stretch, which held a share of all that was accepted. |
| A hub's | It dealt only to workers that wanted more. A worker whose slots are all in long calls wants nothing. |
| A worker's tasks | First in, first out, and started only when the window had room. |
| A worker's lane | A claim that was granted again queued behind new bodies. |
| Among runs | The run with the least time came first. |

## The options

| Option | Verdict |
| --- | --- |
| Only a queue of lost calls at the leader | A busy worker asks just after a slot has taken its next call, so each lost call would wait for two calls. Not built. |
| **Deal lost calls unasked, and put them first on the worker too** | Chosen. A lost call waits for one slot to come free. |
| Start lost calls on the reserve slots | It would not even wait for that. But a worker would run more calls than it has slots, just when the others' memory is fullest. Not built. |
| Let a lost call's whole subtree inherit its priority | One lost root would make all work urgent, and starve other runs. Only the children that were really lost go first, which their crash counts show. |

A worker needs no new message to know that a claim is lost work: the grant follows a `Wait`, or bears a crash count. That also covers a call that it lent to a thief who died.

A new control leader cannot know which calls were lost along with the old one. We could have logged each deal, at the cost of a write for each batch. Instead the stretches now hold
only about two seconds of dealing, so everything that was dealt is near the front of the order in which a new leader deals. We have not measured what shorter stretches cost the hubs' caches on a large cluster.

## Results

`bin/faults lost-calls`, one run each, on a 32-core machine that was busy with other work. The figure is the last of the eight running calls to start again.

| Loss | Before (53f2eb65) | After (5992a190) |
| --- | --- | --- |
| One worker killed, three times | 17.4, 13.9 and 3.1 s | 2.3, 2.8 and 2.5 s |
| A worker, its hub and the control leader killed | 12.1 s | 4.5 s |
| Four of five workers frozen, 5 s apart | None started before the thaw, 12 to 27 s later | 6.2, 4.2, 2.8 and 3.8 s |

The independent test then gave 2.5 s. We did not measure the leader's half and the worker's half apart.

## What is left

A lost call is dealt to a worker without regard to how long that worker's running calls will last. If they take an hour, it waits until the run's queue is empty and a thief takes it.
