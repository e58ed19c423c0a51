# Writing each result three times, not ten

This follows [own-raft](own-raft.md), and reverses the last section of [coordinator-cost](coordinator-cost.md).

## The problem

Every result went to five Raft logs and then to five stores. Across machines each coordinator took in 115 MB/s, sent 130 to 150 and
wrote 250 to 270 at 1.4 million results a second, on a network that is full near 240 MB/s. P2 needs three synced copies.

## The roofline

A record of the stress model is 72 bytes. The hubs send about 127 for it, and get about 212 back. Each coordinator leads a fifth of the keys.

| For one result, over all five | Five copies, twice | Three copies, once |
| --- | --- | --- |
| Records written | 720 | 216 |
| Index written: 14 bytes, times one spill and about two merges | 210 | 126 |
| Received | 127 + 288 | 127 + 144 |
| Sent | 212 + 288 | 212 + 144 |
| Results a second at 240 MB/s, by what is received and by what is sent | 2.9 and 2.4 million | 4.4 and 3.4 million |
| Index puts, at 0.28 us | 1.4 us | 0.85 us |

The hubs' shares are the first release's measured totals less the copies. So 4 million a second on one stripe also needs the answers to hubs to shrink below 155 bytes,
and receiving only 230 needs the requests to shrink to 86. Nothing more can come from replication.

## Three of five

| Option | Verdict |
| --- | --- |
| Followers pass the data on to the other two, lazily | It spares a leader's network. But every machine leads one shard and follows four, so each sends and receives just as much. Not built. |
| Any three for each batch | A new leader lacks stretches of any age. It must ask their holders before every "absent", and first-value-wins and forgetting would have to be decided without the data. Not built. |
| Three fixed members, and a spare that copies the store on a failure | Nothing commits until terabytes have been copied. Not built. |
| **Three fixed holders, and two witnesses that log what a holder lacks** | Chosen. It is the arrangement of Liskov and others, *Replication in the Harp File System*. `Placement` has the argument. |

The choice makes the hard cases go away. A member that answers has the whole store, so absence, first-value-wins and forgetting did not change.
An acknowledgement that counts still stands for a synced copy, so elections and admission did not change either. A witness differs from a follower
only in being sent headers for what all three holders have. Headers are ordinary entries, so skipping needs no new kind of write.

It has four costs.

- A commit waits for the slowest of three disks, where it waited for the third fastest of five. After 200 ms the witnesses step in.
- One coordinator's folder is no longer a backup of everything. The first and the third together are.
- A third loss before two have been repaired could be survived by luck before, and now may not be. Hidden damage matters more, so a store is now
  checked soon after it opens, and not only after a day. Groups of three keep three copies.
- Once a holder lacks 1 GB, both witnesses copy the shard. That bounds their logs and restores the lost copy, but a long outage costs more network than
  it did, and the disks must still have room for every shard. Having only one witness copy would halve that, and was not built.

A witness whose backup is newer than every holder's would win each election, and never find a holder that its log continues. So it gives up its log
once all the others have answered and none can take it. If every holder is blank it waits, since going on would hide the loss of a whole shard.

## Writing once

| Option | Verdict |
| --- | --- |
| The store is the log, and takes back what was not committed | Readers, forgetting and the index would all have to tell winners from losers. Not built. |
| The store refers to any stretch of a Raft file | One winner could pin a file of losers for good, as when a program uploads the same inputs each night. Not built. |
| **The store takes a whole Raft file by a hard link, or copies it** | Chosen. It applies only committed entries, so nothing is taken back, and all in it is still true. |

One losing record, one step of forgetting or a change of leader has that file of 32 MB written twice, as before. A program in which values often lose thus gains
nothing from this half, and loses nothing.

Forgetting resumes a trace by position on a new leader, so positions must agree between a replica that shared a file and one that copied it. A batch therefore
takes the room of Raft's 28-byte header in either form. The entry's own version says so, since replicas are upgraded at different points of the log.

Raft's files grew from 8 to 32 MB, because the manifest lists each. Larger ones would slow a start, which copies the last.

## What each gains

Five coordinators, five shards and two workers on 8 cores, at COST 0, with about 5 million results after a warm-up. These are single runs, and other work held the
32-core machine at a load of 95 to 130. Bytes written are the processes' own, without the file system's journal. CPU is that of the threads that send, receive, write and apply.

| For one result, over all five | Written | Received from peers | CPU, us |
| --- | --- | --- | --- |
| Neither | 749 | 298 | 3.7 |
| Writing once | 395 | 286 | 3.8 |
| Three of five | 458 | 153 | 2.8 |
| Both | 259 | 154 | 2.5 |

A shorter pair of runs gave 721 and 300 bytes written, and 3.6 and 3.2 us. The coordinators also received about 180 bytes from workers and hubs in every run.

Those runs end before the index first spills. `StoreBenchmark` wrote 42 bytes of index for each of 100 million results, so **a long night writes about 385 bytes a result, and not 300**.
The spills alone would bring it to 300. Merging less would save the rest, and make every search meet more runs.

I expected writing once to save CPU too, and no saving shows through the noise. Copying 72 bytes is cheap.

`ReplicationBenchmark` at 40 MB/s, in turn, gives the cost without a store, in us for each 75 bytes:

| Entries | Five copies | Three |
| --- | --- | --- |
| 50 KB | 2.22, 2.42 | 2.45, 2.23 |
| 128 KB | 1.63, 1.65 | 1.46, 1.41 |
| 300 KB | 1.18, 1.17 | 0.90, 0.84 |

With small entries there is no gain, since the two slowest followers already got theirs in large batches. The cost is mostly for each entry, about 1 ms of waking
threads and syncing, and only about 0.6 us is for the bytes. A profile agreed: two thirds was in the kernel, 30% in switching and waking threads, and about 12% in the JVM's stubs for
copies, ciphers and checksums. So the copies on an entry's path were left alone, and larger entries are what lowers the cost.

## Checks

Two thirds of the simulator's seeds now have witnesses, with limits so low that they often copy the state and drop it. Its oracle also counts the copies of
acknowledged entries, and checks that no checkpoint costs a member a later one. 8,000 seeds passed. The plant `witness-drops-committed` fails 127 of 300 seeds, and
`checkpoint-over-longer-log`, which was missed before, fails 56.

The fault harness waited for every shard's log on one coordinator to move on, which a witness's does not. It now looks at the holders' logs.

| Run, at a load of 60 to 130 | P1 to P3, P5 | P4 | Slowest short call |
| --- | --- | --- | --- |
| `bin/faults`, three of five alone | Held | 3 calls failed, as below | 6.0 s |
| `bin/faults --drives`, the same | Held | Held | 4.2 s |
| `bin/faults`, both | Held | 4 calls failed, as below | 6.7 s |
| `bin/faults --drives`, both | Held | Held | 4.3 s |
| Both, while the stripes double and coordinators are wiped | Held | Held | 2.8 s |

The failed calls were refused for reading a file, during `kill-holder`. The same happened with the code from before this work.

Five folders written by the first release opened with every result, and each shard dropped two copies after 32 seconds. The cluster was then restored from its first and third
folders alone, and a rerun executed nothing.
