# A starved leader is deposed by its peers

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The problem

[The first design](sick-nodes.md) held that a limping control leader can judge itself. [A starved one did not](bugs/starved-control-leader-stays.md).
We confined a control leader to a core with 15 busy loops, under the stress model. The run stood still for 41 s.

Its 6% of a core was shared by dozens of threads. Measuring one window of 400 ms took up to 2 s, and 5 to 9 s beside 60 loops. Its control loop was silent to hubs for 1.5 to 3.7 s at a time.
Raft's heartbeats need almost no CPU, so they went on and there was no election. A cure that needs the starved process to measure, report, rule and hand over has four such steps.

## Options

Only the last was built, so the others are reasoning.

| Option | Verdict |
| --- | --- |
| A quicker or laxer rule for `starved` | It still needs every step. |
| The leader's pulse in Raft's heartbeats | The pulse itself can be 10 s old. |
| Gaps between Raft's heartbeats | They are what a starved process does best. |
| Late answers alone | The busiest leader is late too, and so is the next. |
| **Late answers from a process that uses almost no CPU, or silence** | Chosen (`StarvedPeers`). A busy or collecting process uses CPU. One that does not is being kept from running, whether by signals, rivals, a quota or its host. |

Each coordinator's own hub already sent echoes to the control group, and the answers now carry the process's CPU time. Other stripes send them to their first shard.
A member that shuns its leader stands and votes in the trial round as if that leader were silent (`Raft.shun`). So it takes a majority, and no rule of safety changes.
A majority's word also has the control leader set the coordinator aside, so that `health` names it.

An even overload is no evidence, for three reasons. The peer must be four times as late as the median. Its CPU is held against what the observer gets. And lateness does not count between processes with the same cores.

## Results

These are single runs of the stress model with calls that sleep, with 5 coordinators, 2 hubs and 3 workers on three cores of a busy machine. A starved node was moved to a fourth. Every answer was right.

| Control leader's rivals | Before | After |
| --- | --- | --- |
| 15 busy loops | 48.5 s, with a stall of 41.3 | 13.9 to 14.7 s in four runs, with stalls of 3.7 to 4.6 |
| 60 busy loops | 45.4 s, with a stall of 17.7 | 14.1 s, with a stall of 3.6 |

Reading the cores afresh was not measured by itself. Silence then had to last 3 s, and now 1.5.

| Leader | Starved to a tenth or less | Running 10 ms in 200 | Dead |
| --- | --- | --- | --- |
| Control | 21.4 s | 23.6, and 22.4 after the first fix below | 21.2 |
| A shard's | 20.2 s | | 20.5 |

The lead moved after about 4 s. No quota, stolen time or second stripe was tried on real processes.

## Mistakes

- Looking at its threads took a limping coordinator 1 to 5 s, and that wait then excused the next window's stops. It was named only after 22 s. It now looks rarely while it is being stopped, and was named after 2.6 s. This has no test.
- The peers' 30 s of rest and the control leader's added up to a minute.
- At first only one coordinator could be shunned in 30 s. In the harness, one that was well again kept that place, and the next starved leader led for 13 s.

## What is left

**`bin/faults --seed 669411431 --faults starve-leader --seconds 60` still breaks P4 on four cores.** Its slowest short call took 11.2 s, against 16.9 before. The late calls that it printed are among the run's first, with the fault at second 2 on a cold cluster that fills those cores.
The lead then moved 7 s after the harness began to confine the leader, and 4.7 s after in a later fault. The whole run on 28 cores has not been repeated.

A coordinator that is too slow even to report is called down by `health`, and not sick.
One that is well again keeps its place among those set aside for 30 s. A second one then loses its leads, but its hub keeps its workers.
