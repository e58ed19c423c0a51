# Sections: hubs pass on lone keys unread

## The problem

At COST 0 on 32 cores a hub took 1.45 µs for each call, and a shard's leader with its trunks 1.5. Five calls in six are asked for once, so the hub's table merged nothing for them.
Yet it read, stored and sent on four messages for each, of 125 bytes together. [An earlier round](lone-claims.md) had removed the objects, and gained little.

## The design

A worker gathers the claims and commits of *lone* functions into a `Section` for each shard. The hub swaps the shard's number for the worker's, and sends it on.
At the leader, that worker is a `Link` of its own (`RemoteWorker`). So every rule in `Claims` for duplicates, deaths, moves and failures applies to it unchanged.

| Question | Choice | Others, and why not |
| --- | --- | --- |
| What is an answer? | A `Verdict` on a row of consecutive claims, or commits, with a checksum of their keys. The worker turns it back into `Granted` or `Won`. | One answer for each section, with exceptions. At 160 shards a section has about ten keys, whereas one verdict covers all of a worker's commits in an entry. |
| What is a stale section? | Nothing special. Numbers go on across leaders, and a verdict always means what the messages by key would. | A generation for each leader. A member can lead twice on one link, and then grants what the hub sent to its former self. A worker that ignored that grant would hold the key for ever. |
| What about a duplicate? | The leader refers it back to the hub, which treats it as the worker's claim. A sudden hot key costs the leader 16 bytes for each worker, and has one waiter for each hub. | Letting workers wait at the leader. It would send the value 800 times. A filter at the hub would have to read and rewrite sections. |
| Which way do `Release` and `Fail` go? | The hub sends them both ways. So the worker's bit for a key's way is only a hint, except for repeating. | A strict way for each key. Every crossing of two messages needed its own rule. |
| A new leader? | The hub has its workers repeat that shard's keys **by key**, and says `Repeated` when they have. | Repeating in sections, which needs holds and gates there too. |
| Flow control? | Each worker has a share of its hub's gate for each shard. A shard now cuts off a hub at 144 MB, not 96, since there are three kinds of gate. | A gate at the hub. It would have to queue claims behind commits. |
| Commits in the log's format? | No. The leader must read each key and could not trust a checksum unread, and it would be 4 bytes more. | |
| Who is lone? | A function with 256 results and under one duplicate in 32 (`Loneness`). | "No duplicate lately" ends at each stolen call, and is true of every function at its start. |

Large values, and those that name content, go by key, so a census and the gates for large values are as they were. So do hurried calls, and one claim in 256, by which the hub times its shards.

**Values leave out what they share with the one before.** A `double` is saved as 51 bytes, of which 42 are the same stamp. Sections drop those, and so do Raft's entries on the wire (`PackedResults`). The disk's format is unchanged.

## What each step gained

`bin/flood`'s load from two workers on one hub, on 5 cores of a busy machine. By key and in sections took turns on one cluster, three times each. Figures are ns for a result, and both sides have packed entries.

| | By key | In sections |
| --- | --- | --- |
| **2 shards, 520,000 a second:** hub | 890, 945, 961 | 380, 387, 346 |
| Shard | 832, 929, 944 | 879, 952, 873 |
| Trunks | 469, 434, 439 | 326, 323, 288 |
| Bytes from hub to leader, and back | 88 and 40 | 44 and 2 |
| **16 shards, 73,000 a second,** with socket threads apart: hub | 1,795, 1,906, 1,882 | 1,399, 1,305, 1,318 |
| Shard | 3,477, 3,789, 3,832 | 4,244, 3,938, 3,750 |
| Trunks | 3,295, 3,605, 3,741 | 3,499, 3,195, 3,136 |
| Bytes from hub to leader, and back | 92 and 44 | 52 and 6 |

By arithmetic, sections alone save the 38 bytes down, and the shared stamp the 43 up. A copy to a follower fell from 72 bytes to 30.

The stress model at COST 0 on 32 quiet cores, with three clusters for each build in turn, and two runs on each. These are the ranges of the six, in ns for a call. All answers were right, and each call ran once.

| | 2249d275 | With sections and the first packing (`first-packing.patch` of commit b075b937) |
| --- | --- | --- |
| Hubs | 1,384 to 1,606 | 809 to 915 |
| Shards | 938 to 1,131 | 907 to 1,062 |
| Trunks | 466 to 557 | 393 to 443 |
| Raft's senders and receivers | 469 to 588 | 592 to 684 |
| Bytes on the loopback | 456 to 483 | 337 to 362 |

**Packing alone,** in the flood with 4 shards at 360,000 a second, on three clusters each in turn. The unpacked ones also lacked the rhythm below, which does not touch Raft's links.

| | Unpacked | Packed |
| --- | --- | --- |
| Raft's senders and receivers, ns | 344, 310, 302 | 298, 339, 349 |
| Bytes that the coordinators received, and sent | 189 and 147 | 105 and 62 |

## One answer for each request

[On the night's cluster](where-the-nights-time-goes.md) no thread was full, and packets took most of the servers' CPU. Each end of a trunk may send 4,000 frames a second. With 40 hubs and 80 machines, a hub sent each machine 50 and got 100.
We infer that half of the answers then needed a bare acknowledgement, since a hub sent 8,000 packets a second. Now patient wins wait for the answer to the hub's next frame (`trunk/Rhythm`).

| Where | Gain |
| --- | --- |
| That cluster, by arithmetic only | A hub's packets from 8,000 a second to about 5,000, and a coordinator's from 5,500 to 3,500 |
| The simulator's `full-night`, cut to 12 workers, 4 hubs and 40 machines, one seed | 174,000 frames to the hubs, from 205,000, in the same 14 s. A run a quarter as long saved 6%. |
| The flood on one machine | None that we could see |

A smaller budget for switchboards would save as many frames, but would make grants wait too. Packets grow with hubs times machines, so fewer and larger servers save more than either.

## Wrong guesses

- **The leader gained nothing.** We had expected to halve it. Its messages were never the cost: 40% of its thread is the store's search for each claimed key, 15% the three visits to its table of claims, and 10% the entry's records.
- **Packing first cost more than it saved** on one machine, as the table shows. It made three new arrays for each entry. With one array for each link it costs what it saves there. It is for separate machines, where a byte costs about 6 ns.
- **Thin sections are not dear,** but thin frames are. At 16 shards the leader's 3.8 µs is wake-ups, with or without sections.

## What stands in the way

The budget was 0.4 µs for a hub and 0.6 for a leader with its trunks. A lone call meets the first. The stress model does not, since a sixth of its calls are curves of 300 bytes that other workers want, and those are now two thirds of all bytes.

| Cost | Measured | What might remove it |
| --- | --- | --- |
| The store's search at each claim | 0.3 to 0.4 µs, growing with the index's runs | It waits for memory. Filters are in small pages, and the loop over runs mispredicts. |
| Curves at the hub | 46% of its thread's Java samples are in its logic, nearly all for them | Dealing a scenario to one hub |
| Frames | A third of a hub's thread and 45% of a switchboard's are in the kernel, and TLS and Netty take most of the rest | A worker's frame leaves at 48 KB, and each causes about eight more. Larger ones were not timed. |

**Not built:** appending a section's commits without looking at the table. It would save one visit of three, about 0.1 µs. But a duplicate would then lose in the log, and one loser makes the leader read its whole entry back, just when faults make many.

## Checks

`bin/simulate sections` makes most workers send every claim in a section. The checks see the messages by key that sections and verdicts stand for, from an account of their own.
With the same workers, `forgetting` and `mending` passed 40 seeds each, and `sick-chaos` 98 of 100. The other two met a gap in a check, which seed 187 shows without sections.
The plant `stale-section` breaks P2 in 3 seeds of 30. A first plant, which only shifted numbers after a skipped commit, hung 9 of 30 and gave no wrong answer.

`bin/faults --users --seed 5`, with six kills and freezes of workers, hubs and leaders, held P1, P2, P3 and P5 twice on 5 cores of a busy machine. **P4 broke both times,** on short calls of up to 13.5 s.
In the second run all twelve were made in the first ten seconds, before any fault, and f31b5cb3 broke it alike there. In the first, which shared its cores with two simulators, some came during a frozen leader. We did not count how much of that load went in sections.
