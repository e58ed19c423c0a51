# Followers index on the leader's verdict

This follows [store-cpu](store-cpu.md), which left "trusting the leader" unbuilt.

## The problem

Three holders each searched for every key as they applied it, and the leader had searched once more when the key was claimed. That was 1.2 us a call with the merges, against a budget of 0.6.
A search is a trip to memory for the table, and one for each run's filter. A loser must never reach the log ([store-index](store-index.md)), so somebody has to search.

## Who says that no record loses

| Option | Verdict |
| --- | --- |
| The leader marks an entry whose keys it searched when they were claimed | The first design, and not built. The rule that gives the right answer would rest on every path of claims, cold reads, kept content and copies, and on no entry outliving its term. The mark would also be in the stored format. |
| **The leader's store searches as it applies, and says afterwards that nothing lost** | Chosen. |
| One index, on the leader | A new leader would have to read the whole log. |

A `Verdict` is a term and a row of indexes, and follows each of Raft's messages on the link. It is a fact about committed entries, so no change of leader can make it false. It is never stored:
a member that replays its log, or lags behind an entry with a loser, searches as before. Raft and the formats on disk are unchanged.

A follower hears of a commit with the next append, by when the leader has as a rule applied it. If not, it waits for the verdict, for 400 ms at most. That wait covers all that was ready when it began.
With a wait for each entry, a leader with a crawling disk would keep its followers in step, and `SlowLeaderDetector` would never see them ahead.

## Sorting within the table

The design was an array beside the table, sorted at the spill, from which a new leader would build its table in about 0.3 s. But the table is nearly sorted anyway, so it can be the sort's output and its scratch too.
Until its first search it piles each entry at the start of its region of 128 KB. The first search settles the regions one by one within the cache, and a spill sorts each by counting. That needs no more memory, and every search begins with
it, so no reader or step of forgetting can miss a pile. A table that has been settled takes its entries as before until it spills, so one loser costs a follower little more than the table's trip.

## The leader's second search

The store remembers the hashes that it found in no run, in a table of 2 MB that each spill discards (`AbsentHashes`). Applying then skips the filters for those. That gains most of what a marked entry would have, and trusts no caller.

## Figures

`StoreBenchmark` without its reads, from 6 to 30 million results of 72 bytes, in batches of 5,000, with 192 MiB for recent results. It ran on 3 cores of a busy machine. Costs are ns of CPU for a result.

| | Claim | Apply | Merge |
| --- | --- | --- | --- |
| Any holder before | 257, 302 | 244, 299 | 89, 101 |
| A follower, with verdicts and piles, which its spill settles | | 54, 60, 63 | 129, 137, 142 |
| That, with a spill that sorts the piles directly | | 55, 60, 57 | 89, 97, 95 |
| A leader that remembers absent hashes | 284, 305 | 147, 152 | 83, 84 |
| That, with the filters in huge pages. Dropped. | 324, 347 | 174, 183 | 90, 96 |
| That, with a claim's lines read in one straight loop, `flat-probe.patch` of commit b075b937. Dropped. | 255, 303 | 155, 174 | 92, 102 |

So three indexes went from about 1.1 us to 0.55, without the claim. Verdicts and piles were not timed apart.

On a machine of 32 cores, whose host was busy, these are three runs of each in turn: `f31b5cb3`, and that with only these changes and [two syncs](two-syncs.md). Spills still settled their piles then. The rows of `bin/flood` are from its overloaded round.

| | Before | After |
| --- | --- | --- |
| `bin/flood`, thousands of results a second | 569, 575, 626 | 714, 857, 958 |
| Three holders applying, ns | 969, 1,035, 928 | 497, 431, 385 |
| Merging | 620, 330, 343 | 420, 431, 399 |
| Writing, marking, sending and receiving | 1,041, 547, 545 | 568, 558, 478 |
| `bin/bench 0`, us a call on all nodes | 38.3, 23.3, 23.3 | 25.5, 24.4, 22.5 |

So in a cluster the indexes went from 1.3 us to 0.85, and not to 0.6. A whole call was too noisy there to show it.

## The roofline, and what stands in the way

A C loop that reads 192 random lines of 64 MB at a time takes 16 ns a line on this machine, and 11 in huge pages. A claim needs about 3.3 lines of filters and 1.3 of the table, so 75 ns. It takes 255 to 300:

| Part of a claim | ns, by `perf` |
| --- | --- |
| Fetching the filters' lines | 120 |
| Testing them | 35 |
| The table | 40 |
| The 0.8% of keys that pass a filter by chance, and read a block | 45 |
| Hashes, lists and noting the absent | 35 |

I blamed the address translations, and then the branch that ends each key's loop over its runs. Neither cure showed through the noise. What is left to suspect is that each checked read of a `MemorySegment` takes so many instructions
that few misses fit in the processor's window. Unchecked addresses might save 60 ns, which is 1% of a call, and were not tried. One filter for all runs would save more, but must be rebuilt to grow or forget.

A merge costs 90 ns a key for about two writes of it, and a quarter of that is in the kernel.

**Raft's cost is for each entry, and hardly for its bytes** ([three-writes](three-writes.md)). Joining the frames of groups that share two machines was considered and not built. By arithmetic from the night's 140 writes a second,
Raft sends about 850 of a coordinator's 6,000 packets a second, and three quarters of those are full of data or are TCP's acknowledgements. Heartbeats, pings and replies that could share a frame are about 150.

## Checks

`ReplicaModelTest` plays a follower against a plain map, with restarts, copies and forgetting. `RecentTableTest` has crowded regions and a reader that settles while the writer adds. `VerdictTest` has real members, a change of leader and a stuck one.
`ClaimedKeysTest` fails if a spill keeps the absent hashes.

The fault harness [had missed](tests-under-the-contract.md) the plant `second-commit-wins`, and why is still not known. `ShardReplicaTest` now fails on its change to the store, and on the new plant `follower-keeps-loser`.
