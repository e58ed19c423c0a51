# Ten nights in a row

`bin/week` asks whether churn, a rule for keeping results and backups hold together. The goal is a tenth night within 5% of the second, with memory and disk flat.
It has run only on three cores, so **the goal for the rate is not shown**. Every answer was right.

| Run | Nights | Calls a second | Disk | A coordinator's live heap | A worker's |
| --- | --- | --- | --- | --- | --- |
| Three coordinators, three workers of one slot, COST 10, a kill every 8 s | 8, then stopped | 11,200 in the second, and 12,200 to 18,800 afterwards | 335 to 447 MB from the second on | 54 MB in the second, and 68 in the eighth | 21 to 61 MB |
| One coordinator, three workers of 16 slots, `--sleep`, a kill every 9 s | 10 | 2,200 in the second, 1,400 to 2,600 afterwards, and **1,640 in the tenth** | 12 to 21 MB | 39 MB in the second, 49 in the fifth, and 53 in the tenth | 21 to 29 MB |

The second run took ten backups, and its restored cluster served after 11 s and gave the last night again with no execution. A build and a cluster test shared its cores, so its miss says nothing either way. In the first, new workers' compilers took much of the three cores.

A coordinator's live heap rose by about 1 MB a night at the end of both. The ledger keeps the last 300 runs, which may explain that, but we have not looked.

## Not measured

- The cost of a coordinator that returns empty. Our one benchmark ran out of time before that step. We did not limit the copy's rate unmeasured, since a copy that is slower than the night's writes never ends.
- A large loss on real machines, after [lost calls were kept in spans](blame-on-evidence.md#lost-calls-stay-in-spans).
- A kill every 2 s, for which the goal is 10%.
