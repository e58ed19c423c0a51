# One market, at two levels

A hub moves unstarted calls among its workers, and the control leader moves them among hubs. One root has to fill 800
workers, and a cluster that is wholly busy or wholly idle has to stay quiet. Both levels use the same `Market`: a hub
adds up its workers' positions and appears above as one child.

## Who is worth stealing for

Workers ask for work before they run dry, so a worker often wants more while it still has calls to spare. The question
was whether to steal for such a worker, and how to round half of a victim's spare calls.

The figures are from `SpreadScenarioTest`: real hubs and control on a made-up clock, 0.5 ms a hop, with toy workers that
have one slot and no keys. The tree is binary, 131,071 calls of 10 ms, on 800 workers under 10 hubs. Perfect sharing from
the first instant would take 1,638 ms.

| Rule | 790 busy after | Done after | Messages with tasks | Calls per worker | Other scenarios |
| --- | --- | --- | --- | --- | --- |
| Steal for every want, round up | 125 ms | 1,795 ms | 273,076 | 160 to 176 | 40 busy workers sent 218,400 messages in 4 s. 100 long calls did not reach 100 workers in 200 ms. |
| Steal only for the idle or those with no spare, round down | 160 ms | 1,845 ms | 65,374 | 156 to 179 | 100 long calls did not reach 100 workers: a last spare call is never taken. |
| The same, rounding up only for the idle | 115 ms | 1,765 ms | 61,760 | 161 to 173 | All pass, with no messages while all are busy or all idle. |

The last is what is built. The first row's fault is two busy workers passing one call back and forth, each wanting it
as soon as the other has it.

## Guards

- A victim that does not answer stops counting after 100 ms, and the need goes to others. It is not asked again until it
  answers.
- A victim that claims spare calls and gives none rests for 2 ms, doubling to 250 ms. Otherwise it would be asked once
  every round trip.
- The backlog flag goes to every worker, so it is raised only when control's queue has lasted 100 ms.

None of these three times was tuned.

## Cost

In `RoleBenchmark`, once warm, a top-level call cost control 226 to 412 ns and the hub 190 to 365 ns, without sockets or
Raft, and with the test network's own queue counted in. The machine was busy (load about 90 on 32 cores).
