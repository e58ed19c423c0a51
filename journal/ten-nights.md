# Ten nights in a row

`bin/week` asks whether churn, a rule for keeping results and backups hold together. The goal is a tenth night within 5% of the second, with memory and disk flat.
It has run only on three cores, so **the goal for the rate is not shown**. Every answer was right.

| Run | Nights | Calls a second | Disk | A coordinator's live heap | A worker's |
| --- | --- | --- | --- | --- | --- |
| Three coordinators, three workers of one slot, COST 10, a kill every 8 s | 8, then stopped | 11,200 in the second, and 12,200 to 18,800 afterwards | 335 to 447 MB from the second on | 54 MB in the second, and 68 in the eighth | 21 to 61 MB |
| One coordinator, three workers of 16 slots, `--sleep`, a kill every 9 s | 10 | 2,200 in the second, 1,400 to 2,600 afterwards, and **1,640 in the tenth** | 12 to 21 MB | 39 MB in the second, 49 in the fifth, and 53 in the tenth | 21 to 29 MB |

The second run took ten backups, and its restored cluster served after 11 s and gave the last night again with no execution. A build and a cluster test shared its cores, so its miss says nothing either way. In the first, new workers' compilers took much of the three cores.

A coordinator's live heap rose by about 1 MB a night at the end of both.

## The growth was the collector's gaps

A third run had twelve nights on four cores: one coordinator, three workers of one slot, COST 1, 450,000 calls a night and a kill every 8 s. It took a class histogram after each. Every answer was right, and the restored cluster gave the last night with no execution.

| Night | 2 | 4 | 6 | 8 | 10 | 12 |
| --- | --- | --- | --- | --- | --- | --- |
| Thousands of calls a second | 29 | 54 | 54 | 61 | 63 | 73 |
| The coordinator's CPU-seconds | 10 | 7 | 6 | 6 | 6 | 6 |
| Its heap, as the script gave it, in MB | 66 | 98 | 108 | 111 | 114 | 116 |
| Of that, `FillerElement[]` | 6 | 30 | 35 | 39 | 41 | 43 |

**The script had counted gaps as live.** After a full collection the JVM fills unused stretches of its regions with dummy arrays, and the histogram lists them. Without them the heap stayed at 72 to 73 MB from the sixth night on. It now leaves them out.

We had suspected the ledger's runs. They are a part of what does grow, which is about 0.1 MB a night in all:

| What | A night | Its bound |
| --- | --- | --- |
| A run's timed calls | 150 objects | The last 300 runs |
| Crash counts of keys | 300 | Five minutes, and 200,000 keys |
| The JDK's cache of TLS sessions | 15 | By its defaults, 20,480 sessions and a day. We did not fill it. |

The resident size rose from 800 to 1,490 MB in five nights, and by 50 MB in the other seven. Minutes say little about weeks, so [7.11](bugs/7.11-stalls-and-growth.md) stays open.

**No night got slower, and the work for a call did not rise.** So the 74% did not repeat, and we put it down to the build beside it. But the second night was still warming up, which makes the goal too easy at this size: from the fourth night on, the rate swung between 51 and 73 thousand.
The script now prints the coordinators' processor time for a call. It had also sized its rule by the first night, five times as long as the last, and so kept ever more nights. The rule now follows each night. The changed script has run for only one night.

## Not measured

- The cost of a coordinator that returns empty. Our one benchmark ran out of time before that step. We did not limit the copy's rate unmeasured, since a copy that is slower than the night's writes never ends.
- A large loss on real machines, after [lost calls were kept in spans](blame-on-evidence.md#lost-calls-stay-in-spans).
- A kill every 2 s, for which the goal is 10%.
