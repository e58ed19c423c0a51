# Drives that crawl

## The problem

P4 broke on 132 machines behind a disk held to 20 operations a second, and `slow-leader` had not shown it. That fault thaws the drive for
20 ms between stalls, which is long enough for a whole checkpoint. A capped disk makes each write wait, so work that syncs often suffers most.

## What we chose

The medium stays frozen, and every 125 ms it is thawed and frozen again by two system calls in a row. The write that was waiting goes through, and the next
comes too late. Beside the load, a synced write of 4 KB took 1.9 s. We did not use the kernel's own throttle, since its control groups belong to the whole machine.

On the unfixed `052bff0` the first run broke P4 ten times, with waits of up to 21.9 s. [Slow disks](slow-disks.md) has the fixes.

## Judging a cluster that cannot be fast

With five slow disks no time limit is fair. Our first test asked only for some new result in the second half of the fault. **It passed a run in which
three shards had no leader for 22 s or more**, since the other two still answered. We saw that only in the logs. The harness now also asks for the status every two seconds,
and fails if some group has no leader for 15.

| Commit | `crawl-two` | `crawl-all` |
| --- | --- | --- |
| `21b41bd`, `7a974b1` | 2.0 s | No full set of leaders for 36 s |
| `16f654c`, at a machine load near 100 | **12.7 s**: a handover failed, and the slow leader was elected again | One shard had no leader for 38 s |
| `b215c35` | 3.1 s | No leader gave up |

The drives slow down one after another, so a disk can look sound for a moment after its leader's has not. We kept that, since real disks need not fail in step.

The test for a new result has little margin: under `crawl-minimum` only a few probes finish in 20 s.

## Rehearsals with one-slot workers

All on 6 cores, and all but the first with the flood's calls as long as they are on 850 slots.

| Workers | Result |
| --- | --- |
| 400, in 8 processes | Workers were starved into silence during the warm-up. It shows nothing. |
| 96, in 8 processes | The hot key's process fell silent for 4 s, so the key ran twice. These workers cannot start a child, so the crowd failed. |
| 12 processes | After the kill all 11 others started a child at once. The crowd's call ran again after 16.1 s, and a probe after 22.3 s. |
| 17 processes, at `b215c35` | No child was started. All eight checks held: the call ran again after 0.33 s, and the longest wait was 2.8 s. |
