# Replacing Ratis with a Raft that does no I/O

This follows [forgetful-members](forgetful-members.md) and [raft-transport](raft-transport.md), and overturns parts of both.

## The problem

Checks written apart from ours found four ways to lose acknowledged data in the first release, 36bc172. Each was run again
against that code.

| Fault | How it showed before | Test now |
| --- | --- | --- |
| 1. A leader that was cut off from a wiped member still counted its old acknowledgement. | On five real servers, an entry was acknowledged with two copies, and then all five lacked it. | `LostEntriesTest`, and the plant `old-acknowledgements-count` |
| 2. Two rolled-back members heard from the only holder, which then crashed, and they lowered their floor. | Four members lacked 200 of 208 acknowledged entries, and said that they had caught up. | `LostEntriesTest`, and the plant `floor-falls` |
| 3. Any IOException counted as damage, and peers in doubt counted as holders. | Two cases of `KeptDataTest` failed: a folder was discarded for a format error, and another while both peers were in doubt. | The same |
| 4. After a failed sync, the same cached pages were synced again. | The third case of `KeptDataTest` failed, since the log's last file was still the same file. That shows the mechanism. No real disk was made to fail a sync. | The same, and `LogFilesTest` with a sync that throws |

All four were in the code around Ratis, which already corrected it in about ten places. None of that could run in the simulator,
since Ratis owns its threads, clock and files.

## Options

| Option | Verdict |
| --- | --- |
| Four more corrections | Fault 1 needs every acknowledgement and vote to carry extra state, and the leader to look at it before it counts. That reaches further into Ratis, and still cannot be simulated. Not built. |
| MicroRaft | Looked at briefly, and not built. Like any ordinary Raft it trusts a member's disk, and recovery of a member that lost one is an open request there. The changes above would need a fork. |
| etcd's and TiKV's libraries | They have the right shape, but are Go and Rust. |
| **Our own core, with no threads, clock, sockets or files** | Chosen. It is small, because members never change and reads do not go through it. The links, the checkpoint copy and the rules for handing over the lead stayed. |

## Admission without timeouts

The old rule waited 2 seconds for commits that counted on a lost disk to end. A leader's link took 6 seconds to time out.

| Option | Verdict |
| --- | --- |
| Wait longer | It rests on clocks, and a frozen leader defeats it. |
| Have the rejoining member's peers move to a new term | Safe, but each restart of any coordinator would depose the leader of every group, and a shard's leader then has to be told every claim again. |
| **Incarnation numbers on every message** | Chosen. It is the crash vector of Michael, Ports, Sharma and Szekeres, *Recovering Shared Objects Without Stable Storage*. It costs 8 bytes a member in each message, and one synced write on each peer for each start. `Admission` has the argument. |

The floor is now stored, so a member is intact as soon as it is admitted, and passes its floor on to others.

Keeping the floor has a price. A log that nobody else holds may never have been committed, but that looks exactly like fault 2. So if
the holder answers and then dies before an election, four members wait for it. We chose waiting over losing, and say whom they wait for.
The floor falls only when all members answer and none holds it.

## What the simulator found

The new code passed its first 2,000 seeds, which proved little. More seeds and harsher faults found two bugs in it:

- To save writes, a member took its floor only from each peer's first report. A peer in doubt could be admitted between two reports,
  and then count as an intact witness while its new floor was ignored. One seed in 6,000 showed it.
- A follower answered an append of an old term with an ordinary rejection. If the sender had been elected again meanwhile, it took the
  hint for its present term and read past the end of its log. Two seeds in 20,000 showed it.

It also showed split votes. When a member drops its own pre-vote on granting one to a member whose turn is earlier, the seeds that
take over 3 seconds to go on without two members fall from 41 to 11 in 2,000. Links there have up to 50 ms of delay.

The final code passed 20,000 seeds. With a fix taken out, random faults find fault 2 in 36 of 2,000 seeds, and fault 1 in 9 of 4,000.
Fault 1 was much harder than expected, and six earlier mixes of faults found it at most once each in thousands of seeds. The timeouts
nearly cover it, and a group under constant faults seldom has a leader. It took clocks at wrong rates, respites between bursts, a cut and a
loss of data in every seed, and members that come back with one bad link. We tuned that mix knowing the fault, so it may be as blind to others.
Each known schedule of loss is also a fixed test.

The oracle does not wait for an entry to be lost. It fails as soon as no majority would refuse its vote to a log that lacks one.

Other bugs were planted on an early mix. Ignoring the floor failed 1,510 of 2,000 seeds, and acknowledging before the sync 1,988.
Committing an earlier term's entry by counting failed only one. Installing a checkpoint over a longer log was **not** found.

## Cost

`ReplicationBenchmark` at 40 MB/s, old and new in turn, two runs each. Other work held the 32-core machine at a load of 20 to 60,
so only CPU is given, for all five coordinators together.

| Case | Ratis | Own core |
| --- | --- | --- |
| 50 KB entries, us for each 75 bytes | 5.6, 5.0 | 4.3, 4.0 |
| 128 KB entries | 4.1, 4.3 | 3.6, 2.5 |
| 300 KB entries | 3.1, 3.0 | 2.7, 1.9 |
| One 100-byte entry at a time, ms | 3.2, 3.2 | 2.0, 1.7 |
| Idle, share of a core | 10%, 11% | 15%, 7% |

The gain is modest for large entries. What remains is presumably TLS and writing five copies, but it was not profiled. The core reads only
entries' headers, so a member that votes without holding the data would need changes to sending and to elections, and none to the log.

## Failed syncs

Linux reports a failed write-back once, and then treats the pages as clean. Cutting the log back after the error is not enough, since
the process may die first or be unable to write. So every start copies the log's last file, at most about 8 MB, to a new file. A process
that does see the error also cuts the log and starts again in doubt, since earlier entries share a block with the lost ones.

An error in reading is no longer taken for damage. So a member on a bad sector keeps trying and logging until it is replaced.

## Stored data

Coordinator folders are now format 2. Ratis's files are converted by about a hundred lines that read its protobuf records directly, so the
library could go. The originals are removed only once the new log has been read back and synced. `ReleasedFolderTest` opens folders that
the first release wrote and was killed on, also with a torn log, an empty vote file and a conversion that was cut short.
