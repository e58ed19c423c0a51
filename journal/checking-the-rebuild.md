# Checking the rebuilt cluster against its promises

Replication had been replaced, stripes added, and hubs, child processes and forgetting rebuilt. Someone who wrote none of it then ran
[the harness](../verify/faults/README.md) and read the tests that had changed. **P1, P2, P3 and P5 held in every run. P4 did not.**

## The runs

All shared one machine of 32 cores with builds and other tests, so the load average was mostly two to five times the cores.
The wait is the slowest short call, from acceptance to answer. The runs are of aeca3c29 unless the row says otherwise.

| Run | Load | Values checked | Wait | P4 |
| --- | --- | --- | --- | --- |
| `bin/faults --stripes 2 --seed 939678` | 20 to 130 | 657,252 | 8.2 s | Held |
| `bin/faults --seed 184844` | 20 to 130 | 591,280 | 11.3 s | **Broken** for 3 of 76,111, by [a cold child](#what-is-still-missed) |
| `bin/faults --drives --seed 342236` | 45 to 180 | 709,775 | 5.2 s | **[The re-read stalled](#a-timed-wait-kept-its-slot)** for six minutes, until a worker was killed by hand. The check then said that all had held. |
| `partitions` | 85 to 180 | 553,111 | 13.4 s | **Broken** for 4 of 76,341, in `spread-up` |
| `hard-cases spread` | 100 to 180 | 166,939 | 10.8 s | **Broken** for 60 of 18,813. The slowest were in `spread-site`. |
| `hard-cases holder` | 90 to 170 | 137,088 | 5.4 s | Held |
| `hard-cases hubs` | 55 to 95 | 123,043 | 7.1 s | Held |
| `hard-cases lost`, slowest restart | About 50 | | 7.4 s | Held |
| `--stripes 2`, with the new `lose-holders` three times and `gain-stripes`, a little after aeca3c29 | About 100 | 106,331 | 2.3 s | Held |
| `kill-worker` and then `kill-all`, at d0449062 | 150 to 180 | 29,477 | 2.4 s | Held |
| `--drives --seed 39979`, with three crawls and two losses of power, and both fixes below | 45 to 80 | 235,161 | 5.3 s | Held, and the re-reads did not stall |

The simulator passed 3,000 new seeds of `replication`, 200 of `chaos`, 100 of `stripes`, and the 26 named scenarios.
All eight plants still apply, and all were caught. With both fixes, `--stripes 2 --seed 826288` held for 694,534 values, with a slowest call of 4.4 s at a load of 60 to 80.

## What was fixed

### A timed wait kept its slot

In the re-read of the run with drives, one worker's six busy slots were all parked beside threads in a timed wait, and its log had Caffeine's warning about the eviction lock.
Caffeine waits for that lock with a timeout of 30 s, and the worker took any timed wait for a sleep. We infer that the lock's holder was waiting for a slot, since the virtual threads' stacks could not be had.
Another worker logged the same, and came out of it after two minutes. The rule was already in 0.1.0, and it would catch a user's `tryLock` too.

A timed wait that names what it waits for now gives its slot back. Replacing that one cache would have left a dozen others, and users' locks.
`TimedWaitTest` takes 12 s, and without the change it fails after 222 s. `Object.wait` with a timeout names nothing, and still keeps its slot.

The harness did not notice, because a re-read fails only after 90 s with no answer at all. Nothing times a re-read.

### Every thread asked for the salts

P5 held, but the slowest hundredth of refusals took 3 to 11 s, against 0.1 s in 0.1.0. Our first guess was the faults. But they came in a calm spell too, exactly 256 at a time, after 3, 6 and 9 s.
Each thread that found the salts' lease lapsed sent a query of its own, a hub holds 256 queries, and the rest are repeated every 3 s. With a few more threads, calls to a healthy cluster would have failed after 12 s.
The threads now share one query, and the same figure is 0.4 s in a short run. A call that is made during an outage still waits for its refusal.

## What is still missed

Both were [taken up later](series-of-losses.md).

- **A cut that reaches its victims one by one.** In `spread-up` the slow calls met two workers, a hub and two leaders, 2.5 s apart, and the lead passed to the very coordinator that was cut next.
  No probe stood still for more than 9.2 s. This is the miss that [0.1.0 had](fault-runs.md#known-misses), and nothing bounds a series yet.
- **A worker lost in the others' first seconds.** With three workers, one loss sends a call to a child process. One was killed 3.7 s after a restart of every node, before any had a spare, and the children took
  7.1 s to reach their calls. So reassignment was in time, but a sound call did wait for a cold process. Starting the spares at the first execution would have gained 1.4 s, and
  [has made things worse before](child-processes.md#results), so it was left.

## Separate machines

The recorded check on 800 workers had to follow the last fix, and [was run later](checking-800-workers.md). Its [schedule](../verify/faults/README.md#a-schedule-for-a-large-cluster) comes from a trial on
one machine with two stripes, where P1 to P5, S1 and S2 held. S3 was untested there, because every node was killed while the crowd waited, so the schedule now cuts the power later.

[On 121 machines](the-night-on-800-cores.md) with two stripes, the stress model gave the right digest twice, for 202 million calls, while five workers, a hub and two whole coordinators with their disks were lost at the peak.
The longest stalls were 0.6 and 0.8 s. Those runs kept no record of single answers.

## The tests that changed

| Test | As strict as before? |
| --- | --- |
| `EpochScenarioTest`, now `CensusScenarioTest` | Yes, but for a job whose client had said goodbye to an earlier leader. That case is back. |
| `ForgetContentTest` | No. It had stopped asking that anything be freed through a leader's death, and nothing was, probably because a process still held the name. Now no live process has seen that content, and it asks again. |
| `PreVoteTest`, `PeerStatesTest` | No. Only random simulation had replaced them. `VotingTest` makes both checks of the new Raft, the second for every case. |
| `RatisThreadsTest`, and the cases of `WorkerHazardTest` and `UplinkTest` about a child's own link | The code that they tested is gone. |
| `LostEntriesTest` | Yes, but it had no witnesses. It now runs with and without. |
| `LogFilesTest`, `LeadershipTest`, both `DamageTest`s, `RunEndpointTest` | Yes. They follow the new formats, links and sizes. |
| `SilenceScenarioTest` | Yes. A leader that is lost to every hub now moves no work, on purpose, and that has a case of its own. |
| The harness's wait for trimmed logs | Yes for holders, and a witness's log does not move. It would have passed had it found no log at all, which is now an error. |
