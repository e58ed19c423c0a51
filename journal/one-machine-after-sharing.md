# One machine, after the profile, levels and shared values

**The question.** One host had shown 25 µs for an empty call, where [an earlier table](one-machine-after-rows.md) has 14.8. The profile is always on, and every message now has a level. Had the stress model lost anything?

`SECONDS_EACH=8 bin/bench 0 10`, with the builds in turn on 32 quiet AMD EPYC cores. Every digest was right, and no call ran twice.

| Million calls a second | 5022a272, run by run | ba496b4b, run by run |
| --- | --- | --- |
| COST 0 | 0.96, 1.30, 1.38 | 1.33, 1.35, 1.41 |
| COST 10 | 0.73, 0.84, 0.86 | 0.81, 0.81, 0.85 |

The first run of the older build waited 18 s for its cores, and the others at most 3. Without it the ranges overlap.
**So nothing was lost that shows, and nothing was gained:** the work went into the client, the servers' packets and the collector's pauses, which one machine does not feel. Three runs cannot show whether the profile costs under 1%.
