# One link for each pair of a hub and a coordinator's machine

## The problem

[Half of a cluster outran the whole](what-limits-short-calls.md). With 100 hubs, counting those inside coordinators, and 120 shards there were 60,000 links. Half of all packets were their heartbeats, and the rest were frames of 1 to 3 KB.
A machine's network was full at about 15,000 packets a second, each of which cost some 100 us. A starved worker also says that it has no patience, so frames got thinner just when they should not.

## Options

| Option | Verdict |
| --- | --- |
| No heartbeats to followers, and one leader on each machine | Not built. It is less code, but a hub would learn late that a follower is gone, and a restarted machine would still shake hands a thousand times. |
| HTTP/2 streams from Netty | Not built. It adds a library and a second flow control, and the simulator could not run it. |
| Lanes inside the socket layer, each with its own heartbeats | Not built. Shards' threads would share a locked buffer, and again the simulator could not run it. |
| **Lanes as messages on an ordinary link** | Chosen. Both ends are state machines, so every simulated fault runs through them. Handshakes and the judging of silence are unchanged. |

A lane needs no heartbeat. A hub is one thread, so it is as silent as its trunk. The other way, the switchboard sees whether each shard's thread takes turns, and reports one that does not.
The control group keeps its own links, so that no read of chunks can delay it.

Sharing a link only halves the frames, since a machine leads two shards. What stops the growth is `FrameBudget`: a hub, or a switchboard's thread, sends 4,000 patient frames a second to other machines, however many there are.
The price is a round of 10 ms with 40 machines, which the workers' windows must hide. Urgent frames have an equal account of their own, with a burst of 128. Before, they waited for the round like any other.

## What it gained

Four hubs, three coordinators and nine shards on four cores of a busy machine, with `-Dknotwork.socketThreads=2` and `Flood` held to 30,000 results a second for each hub. Each link then carries about what it does at scale.
These are single runs. The budget was still 120 us a frame, which three trunks never reach, so this is the gain of sharing alone. The hub's new cache was in the same build, but a flood caches nothing.

| | Links of their own | Trunks |
| --- | --- | --- |
| TCP segments for a result | 0.138 | 0.058 |
| The servers' CPU for a result, without compilers | 17.1 us | 13.6 us |
| Segments a second, in the three seconds after the load | 2,240 | 940 |

On 800 workers' cores, sampled hubs went from 15,000-18,000 packets a second each way to about 5,000, and coordinators other than the control leader from about 14,000 to 7,000-9,000, with more bytes.
That cluster also had 40 coordinators' machines in place of 60. A budget of 600 us was not clearly different from 250. The limit then moved to [the slowest coordinator](overloaded-coordinators.md).

**On one machine trunks cost a little,** since frames are fat already and each now crosses threads. These are three alternating runs at COST 0 on 32 idle cores, of f2129ad9 and of a build with all that this page describes, in ns for a result.
The first of each was slow in the kernel.

| | Before | After |
| --- | --- | --- |
| Shards' threads and switchboards | 1,892, 1,613, 1,646 | 1,963, 1,815, 1,824 |
| Hubs | 2,059, 1,667, 1,686 | 1,928, 1,765, 1,743 |
| The coordinators' collector | 645, 201, 177 | 100, 66, 64 |

All the servers' threads but the compilers took 5.3 and 5.2 us in the later runs before, and 5.4 and 5.4 after. **So the servers are no nearer to their floor of 2 us.**

A chain of 5,000 calls on a cold, idle cluster took 6.0, 4.2 and 5.1 ms a call before trunks, and 5.5, 5.0 and 5.9 with them, in alternating runs. So the two hand-offs may add some tenths of a millisecond.
We keep trunks on one machine all the same, so that every test runs the path that large clusters use.

## Hurrying one message

A frame had one patience, the least of its messages. So an analyst's claim made thousands beside it urgent. Its hub flushed to every shard, and each of those wrote an entry at once. Yet its own `Won` came later, and waited with the night's.
With a budget of frames that would have spent the urgent account on the night. Now such a message has a mark of one byte, and the link remembers its key until the last answer (`FrameDraft`). This was found by reading, and its gain was not timed.

## The hub's cache

A hub paused for 25 to 40 ms about once a second, promoting cached curves. Small values now lie in a ring of bytes, as the messages that answer for them (`SmallValues`). The collector's row above is that gain.
We expected the hub's thread to gain a tenth too, and it did not. A claim still looked in the cache of large values, which holds the program's code and so is never empty. A filter of 8 KB now stands before that.
Hubs on the large cluster still paused for 20 to 40 ms afterwards, [for another reason](overloaded-coordinators.md).

## Not built

**Naming grants, commits and wins by position.** It would save 53 bytes on each hop. A coordinator moves 560 bytes for a result, in and out, and a hub about 480. At the 5.8 ns that a byte cost a coordinator's machine, that is 0.3 of its 7.4 us.
But workers need keys, so each end of each link would need a table from keys to positions. On a hub that is as large as its table of claims, which takes a sixth of its busiest thread. Raft's two copies, at 144 bytes each way, and fetched curves are the larger part.

**Holders that trust the leader's search.** Filters and their false alarms are 57% of applying, which is 0.37 us of the same 7.4. It is what grows over five nights. But it needs a new format of entries, and takes the rule that the first value wins out of the replicas' hands.

**Dropping old log from the page cache.** Three quarters of writing the log is in `write`, at about 3 ms a megabyte, which is what a first touch of memory costs on these virtual machines. Reusing pages might save 0.6 us, but a killed night would resume from disk.

## 800 workers of 8 slots, modelled

`bin/simulate full-night` has 8 stripes of 10 shards, 50 hubs and eight analysts. The simulator takes 40 us for a call, so each stands for twenty at COST 100, and so do its messages' costs.
For a real result those are 2.6 us at the scheduler, 5.5 in a slot, 1.15 at a hub and 1.4 at a shard, as measured on 256 cores. A frame costs a switchboard 50 us, which is a guess. Raft's bytes, disks, garbage and slow machines are not modelled.

| One seed, 120 valuations for each worker | 200 workers | 800 workers |
| --- | --- | --- |
| Results a second, in the median quarter of a second | 8.2 million | 25.1 million |
| The same over the whole run, of 4 to 5 s | 7.0 million | 20.0 million |
| An analyst's call, at the median | 0.11 s | **1.5 s** |

At 800 one loop of a coordinator was full. It was probably the control leader's, whose messages those runs wrongly charged twenty times too. It now has costs of its own, and the run has 90 valuations for each worker.
**Neither of two later runs at 800 ended within the five minutes that we gave it,** on cores that it shared. The first had needed 4.5 minutes. So the analysts' figure is unexplained, and these figures are from before [the overload was cured](overloaded-coordinators.md) for 800, and from after it for 200.
