# What the coordinators cost on one machine

## The problem

At COST 100 the five coordinators took 21-29 us a call, of the 26 that the goal leaves to the whole system. By thread, on 32 quiet cores
after a 15 s warm-up, that was Raft 8.3 us, **the JIT compilers 8.7**, hubs 3.5 and shards 3.2. Five JVMs compile the same TLS, Netty and Ratis code,
for 44 s during the warm-up and about 40 s more in the next three runs. TLS's `decrypt` alone took one compiler 2.9 s.

I had guessed that shards sent many needless entries. They sent only 20 to 25 a second each. But at that rate an entry cost about 6 ms on a busy
machine, and not the 2 ms of the tight benchmark, probably because each of its threads wakes to cold caches and runs code that is not yet optimized.

## What was tried

One run of each on 32 quiet cores, of 10 to 17 s. The first three runs on that machine were slow in the kernel, so compare their
Raft figures with each other only. CPU is in us a call at COST 100.

| Change | JIT | Raft | Hub and shard | Efficiency | COST 10 | COST 0 |
| --- | --- | --- | --- | --- | --- | --- |
| None (first run) | 9.8 | 15.9 | 7.7 | 70.2% | 628,000 | 898,000 |
| Less inlining (second) | 2.6 | 9.2 | 6.8 | 80.6% | 670,000 | 966,000 |
| The flags for two cores (third) | 0.3 | 13.8 | 12.2 | 72.6% | 558,000 | 769,000 |
| None | 8.7 | 8.3 | 6.7 | 77.2% | 694,000 | 1,004,000 |
| Two shards | 9.0 | 7.8 | 5.6 | 74.5% | 685,000 | 910,000 |
| Entries of 512 KB or 120 ms, and late followers pause 100 ms | 5.1 | 5.0 | 5.7 | 81.5% | 735,000 | 975,000 |
| Entries of 512 KB, and workers' batches twice as large | 8.1 | 6.1 | 5.5 | 80.7% | 722,000 | 1,013,000 |

Then, with less inlining and spaced entries:

| Workers x slots, shards | Efficiency | COST 10 | COST 0 |
| --- | --- | --- | --- |
| 8 x 4, 5 | 78.9% | 728,000 | 1,027,000 |
| 6 x 6, 5, with a young generation of 400 MB | 80.1% | 793,000 | 1,159,000 |
| 5 x 7, 5 | 81.1% | 770,000 | 1,220,000 |
| 6 x 6, 3 | 83.1% | 815,000 | 1,175,000 |

## Kept

- **Less inlining in coordinators.** Workers run users' code, and keep the usual limits. A limit on the *depth* of inlining was dropped,
  because the store's memory segments then stopped being inlined.
- **Entries spaced by how long no slot has idled** (`Linger`). A fixed 120 ms would stall any program that runs in rounds, since a worker that
  runs dry tells only the shards that it still has something for. A gap of a 32nd of the time since a slot last idled reaches 120 ms after 4 s, and costs little
  when it turns out wrong. The simulated wavefront stayed at 82%. The simulated night on 800 workers, where Raft shares no core with them,
  took 0.1 s longer: 90.8% against 91.3%, on one seed.
- **A busy worker's small runs are not idle slots.** Their messages get half a millisecond of patience, and their entries are at least 20 ms apart.
  This reverses the choice in [sharing](sharing.md). With 60 clients the median small call went from 35 to 63 ms, and p99 stayed near 105.
  Each level of a deep call can wait up to 20 ms more, when others have just used its shard.
- **A worker for every 7 cores.** At COST 0 four schedulers were each 87% busy, and ten cores idled.
- **A shard for every 12 cores.** On 10 busy cores, one shard took 15 us a call less in Raft than five at COST 100, and reached 340,000 calls a
  second against 281,000 at COST 0. Large values were not timed with fewer shards.
- **16 KB of zeros ahead of the Raft log**, not 256. The disk took 857 bytes a call against 986-1,013, at COST 10 and 100, in runs that a fault in the JVM's flags slowed. The runs below agree.

## Together

All the settings, old and new by turns, in one build on 32 quiet cores. Runs took 10 to 14 s.

| | Old | New |
| --- | --- | --- |
| COST 100 | 81.5%, 83.8% | 83.0%, 84.5%, 85.0% |
| Coordinators' CPU for a call there | 19.9, 17.1 us | 13.7, 12.9, 12.1 us |
| COST 10, thousands of calls a second | 751, 781 | 792, 844, 827 |
| COST 0 | 1,094, 1,269 | 1,108, 1,208, 1,132, and 1,010 and 1,070 on memory not yet touched |
| A saved hop | 1.7 ms | 1.8 ms |
| A nightly run's loss beside 60 clients | 8.2%, in an earlier sitting | 2.7%, with a median of 60 ms and p99 of 98 |

The gain at COST 100 is about the size of the spread, and COST 0 did not gain at all. There the one disk was busy 79 to 89% of the time, with
about 1,100 bytes a call, while nine cores idled. So the limit is probably the ten copies of each result, and the index. At COST 100 the workers' own 12 us or so now weigh as much as the coordinators.

## Dropped

- **C1 alone**, on 10 busy cores: without the cipher instructions, COST 0 fell from about 250,000 to 71,000. **C2 for our own packages
  and the ciphers only** was no better than less inlining, and needs a file of directives.
- **Huge pages for the store's tables.** Half of applying an entry is waiting for those tables. With `glibc.malloc.hugetlb=1` a random read fell from 40 ns to
  23, but touching a gigabyte for the first time rose from 0.6 s to 2.7, and whole runs showed no gain.
- **Three times the patience for small calls.** It saved about 2 us a call at COST 0, but left 14 cores idle: 935,000 calls a second against 1,027,000.

## Writing each result once

Making the store the Raft log would halve the disk's load. To learn what that could gain at most, we put all five folders on tmpfs, which removes both
halves. One cluster each, on 32 quiet cores at `052bff0`, with runs of 7 to 17 s:

| | Disk | tmpfs |
| --- | --- | --- |
| COST 0, thousands of calls a second | 1,348 and 1,248 | 1,518 and 1,535 |
| COST 10 | 929 | 1,025 |
| COST 100 | 83.3% | 82.8% |
| `vectors`, percent of its bound | 54 | 67 |

So the disk does limit COST 0, by about 15%, and half of its load is worth perhaps half of that. No goal that is missed at COST 10, at COST 100 or in `vectors` would be met even with
no disk. In return the store would have to hold entries that are not yet committed, and take them back, where now all that is in it is true. We did not build it.

Followers could also skip the test for an earlier value, on the leader's word that there is none, which would save about 1 us a call. That test is the one rule that
gives the right answer, and a retried entry can be applied twice, so it stays. Sharing one sync among the shards would need a log of our own in place of Ratis's.
