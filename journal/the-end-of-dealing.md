# The end of dealing

## The problem

On [800 workers of one core](800-workers-again.md), the last seventh of a run took a third of its time. A hub's packets went from 8,600 a second to 20,700, and the workers' compilers began again.
We suspected that the 3 s of calls which each worker lays in were uneven, and that stealing was too slow to even them out. **That was wrong.** In the simulator the workers run out of dealt calls together, and few of those are ever passed on.

## The cause

A worker had two ways of working, and the control leader's backlog chose between them. Without a backlog it took itself for the holder of a run's one root. It scattered its new calls whenever parents parked quickly, and sent after 2 ms in place of 20.

But the backlog ends while every worker still has seconds of dealt calls, and the longer the round trips, the more. So all scattered calls of 170 µs to each other, in thin frames. The hubs filled, the round trips grew, slots idled, and idle workers sent sooner still.

The same happens in a run's first seconds. The client may only have so many calls unanswered, the workers take them all, and the backlog ends. Scattering then opens the valuations breadth first, so few end, and the client's allowance does not grow.
We infer that this is part of why a new cluster's first run reached 25%, and a night's first 20 s half of its rate. Neither was traced on real machines.

## Showing it

With hubs that have time to spare nothing is lost: 16 workers used 85% of their capacity before, and 87% after. It takes a hub that keeps up with a busy worker's 110 frames a second, and not with an idle one's 400.
The table is for 64 workers whose speeds differ twofold, on two such hubs, with 400 valuations each. Each row is one seed. The work is 6.8 s.

| | Seconds | Capacity used |
| --- | --- | --- |
| Before | 19.2 | 35% |
| A large run's least patience is a quarter of the round trip, and nothing else | 14.3 | 47% |
| No scattering while a worker has 8 top-level calls for each slot, and patience while some are unstarted | 13.4 | 51% |
| The same, with patience until those have ended | 10.2 | 67% |
| That, and a least patience of a quarter or an eighth of the round trip | 9.9, 9.9 | 68% |
| A quarter, and 3 calls for each slot in place of 8 | 9.6 | 70% |

The third row has the real run's tail. Once the last valuation had begun, frames rose from 130 a second to 330, and calls fell from 3,100 to 850 for four seconds.

800 workers were not simulated, since the simulator plays 13,000 calls a second. `bin/simulate short-night` is the smallest cluster that shows it. It went from 56 and 64% to 76 and 79%, and from scattering 6 and 11% of its calls to 0.2% or less. `NightTest` keeps it.

## What was built

- `FairDeal` keeps a worker in the manner of dealing while it has 4 top-level calls for each slot, begun or not, and one has begun or ended in the last 2 s. A run that never had a backlog is not affected.
- Its stock for thieves, its looking ahead and its place in the market still go by the backlog. A worker that was dealt the only heavy calls must still show them.
- A large run's least patience is an eighth of the round trip, between 2 and 20 ms.

The first version took `chains` from 78% to 69%, since each hop then waited for company. Chains and lattices now end the deal, and that scenario's history is the same as before. So are those of eight other shapes, and `one-map` kept its figure.

## Not built

| Option | Why not |
| --- | --- |
| Keeping the backlog flag up while a client has calls to send | The flag also stops stealing, which a stream needs when it waits for one long call. It would do nothing for the end. |
| Smaller provisions near the end | Begun valuations were most of what the workers held. |
| Offering thieves only whole valuations | Stealing began only when none was left unstarted. |
