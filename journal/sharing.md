# What small calls cost a nightly run

Measured with the benchmarks `rerun`, `analysts` and `two-runs`, with five coordinators, 8 slots and the client all on 8 cores, which
other work was also using (load average 60 to 150 on 32). Every count of executions was exact.

| Benchmark | Result |
| --- | --- |
| `rerun`, twice | 2.9% and 2.0% of the cold time, for 1.6% of the calls |
| `two-runs` | 50.1% and 49.9% |
| `analysts` | p99 226 ms and 374 ms, and the nightly run lost 31% and 41% beyond the added work |

I took the loss for noise, and then for unfair slots. CPU by thread, once the compiler was done, showed neither. Raft took 0.4 cores
under the nightly run alone, and 2.1 with about 55 small calls a second beside it. All else but the slots grew by 0.9. A small call has
eleven results and an acceptance, each is urgent, and so each is likely to get an entry of its own, at 2 to 3 ms of CPU over five
replicas. The cost follows the rate of small calls and not the size of the cluster, and it takes nothing from workers that have machines of
their own.

At first I did not trade it away ([later I did](coordinator-cost.md), in part). Lingering 20 ms while the cluster is busy would bring Raft back to about its earlier share, but would add that much
to each level of a call, and a call twelve deep would then miss 250 ms.

## Long calls shut out a small run

A test of restarts hung now and then: six calls that waited at a gate had taken both workers' one slot and both of their reserves, and
a second run got no slot for as long as they lasted. Reserves were meant for the short rest of a parent, but a call that asks for a curve
and then computes for a minute is such a parent too. Four more reserves now serve only runs that are on no slot. Five runs of such calls
on one worker could still hold up a sixth until a call ends.
