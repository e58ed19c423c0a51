# Running on two cores

On 2 quiet cores the default `stress` took 47 s: 15 s to start, and 30 s for calls that need 10 s of CPU. Eight cold JVMs
held six Raft groups of five members each.

All figures below are from single runs, pinned to 2 cores of a 32-core VM that other work held at a load of 50 to 130. There the
same build took 32 s to start and 47 s to run, and repeats differed by a third. A pair is two clusters run at once on those
cores, so that both met the same noise. The VM has no hardware counters.

| Build | CPU until ready | Efficiency, 1 scenario | 2 scenarios |
| --- | --- | --- | --- |
| Five shards | 63 s | 11% | |
| One shard | 39 s | 23% | |
| One shard, C1 only | 36 s | 28% | 31% |
| The same, with batches four times as large | 30 s | 39%, 34%, 32% | |
| One shard, large batches, late C2 without profiles, and fewer idle timers | 36 s, 49 s | | 43%, 31% |
| As kept: with the class cache, and the old timers | 29 s, 33 s | | 29%, 30% |

## Kept

- **The number of shards is a setting**, and `up` takes 1 on up to 4 cores. A key's shard follows from the number, so a wrong one
  would hide results, or let a key have two. It is checked in three places. A folder refuses to open with another. Coordinators
  exchange theirs in the Raft greeting, so only a majority that agrees can have a leader. And a shard hangs up on a key that is
  not its own, because a new hub takes its first number from any coordinator, even one that is about to stop for being wrong.
  The 2 for 5 to 8 cores was not measured.
- **Later C2, and no profiles in coordinators.** In a pair against the old thresholds, coordinators needed 36 s of CPU to start
  against 40, and 430 us a call against 520. C1 alone is as cheap, but has no AES or SHA instructions: cipher code was 13% of the
  coordinators' time even with small results. So three methods of the JDK keep low thresholds. Large values were not timed.
- **Batches four times as large**, where each slot has a core. This halved the wake-ups of hubs and workers, but saved less
  CPU than that, since cold code is also slow for each result. With 8 workers on 2 cores one took 64% over its share of a
  lopsided tree, so such shapes keep the usual size. Whether the batches were the cause was not tested.
- **A cache of loaded classes**, written by the build on up to 4 cores. In a pair, starting took 44 s of CPU against 61. It costs
  the build 23 s, so it pays from about the fourth start. The distribution archive has none, since a cache fits one JDK only, but [can write one](starting-children.md).
  It is now written on any machine: on 32 busy cores it cost the build 11 s, and took `run` on the example from 0.94-1.22 s to 0.64-0.71 s,
  and `call` from 1.1-1.3 s to 0.6 s, in three alternating runs. That change was made after timing starts alone, and it hid a fault:
  the cache also replays how its training run was compiled, which was with C1 only, so some 5,000 methods, the ciphers among them, were never
  optimized. A profile of a full run showed it. `-XX:-AOTReplayTraining` keeps the classes and drops the replay.
- **Only the named command's options are read.** Reading them all was 7% of a coordinator's start.

## Dropped

- **Fewer idle timers.** Sweeping links every 250 ms, not 100, cut an idle cluster from 24% of a core to 19%. It also shortened
  the pause that a node is sure to survive, and hubs noticed outages later.
- **`-XX:TypeProfileLevel=0`** looked like one more profiling flag. It makes the JVM start without any class archive, and say nothing.
- **No bytecode verification, the serial collector, no huge pages, and C2 for ciphers alone** were lost in the noise.

## What is left

The aim was a start in under 10 s and 50% efficiency. Neither was seen on this busy machine, where the whole `stress` took 53 s.
The profiles are flat. A starting coordinator spends a third of its time in C1 and a fifth in TLS handshakes. Putting both workers
on one hub was not tried.
