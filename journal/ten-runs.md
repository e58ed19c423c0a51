# Ten runs at once

## The problem

[On 15 workers](many-runs-on-many-machines.md), ten runs made 66% of one run's rate, and nine users of equal weight ended after 89 s, 151 s and up to 233 s. The slots mostly waited for the servers.

## Unequal shares

Those times fit one run at a time having 30 to 40% of the rate, and the next taking its place when it ends. A run may have its share of a worker's budget, or whatever the others leave. Answers come in lumps, so as a turn begins all the runs are under their shares.
The run that fills first then takes all the room that the lump has made, and every worker had the runs in the same order.

[That had been guessed before](one-budget.md), and dropped when a cure changed nothing in `ten-reruns`. But that scenario hardly shows it: counted by calls, its runs are within 16% of each other. Its figure also counts refusals as answers.
It shows once the window is the limit and the slots idle. The table is for two simulated workers, calls of 4 µs and round trips of 150 ms, over 20 s. Each row is one seed.

| | The first run's calls, over the others' median | Results a second |
| --- | --- | --- |
| Before | 1.70 | 23,970 |
| A run that the budget holds back counts for its whole share | 1.47 | 23,320 |
| Every run always does | 1.00 | 20,950 |
| The order rotates in each turn | 0.97 | 23,770 |
| **The run with least under way for its share goes first** | 0.99 | 23,610 |

Rotating would give a light user as much of that room as a heavy one. With three runs the first had 1.47 times the others' calls, and now has 1.01. `RerunsTest` plays 12 s of this, in which the least served run went from 65 and 69% of the most served one's calls to 92 and 93%.

## The lower rate

**The goal of 90% is still missed.** No simulated cluster lost rate to ten runs unless its hub was full, and two real workers of one core kept their slots 81% busy under ten users, against 73% under one. These are the leads:

| Suspect | Finding |
| --- | --- |
| Caches of shared results | Likely. In a model of a worker's cache of 262,144 places, a position asks for 0.54 curves with one run, 0.56 with three and 0.69 with ten. With a hub's share of the portfolios it is 0.35, 0.45 and 0.66. Three runs lost nothing on the real cluster, and ten did. Only under ten did the real coordinator read results from disk. |
| [The end of dealing](the-end-of-dealing.md) | Likely, and changed since. Ten runs have ten ends, and one run that sends without patience thins every frame. |
| Small runs are hurried | A run that sends under 1,000 messages a second for each slot passes the bulk. Ten such runs filled a simulated hub that one run had not, and made 16% of the capacity. The real ten sent about twice that, except beside the run of weight 240. |
| Each run asks for a whole window of tasks | Asking for its share changed nothing. |
| Ten copies of the program | The runs share one. |

In that model, giving a used entry a second chance saves 7 to 9% of the requests, and four times the places saves 20 to 35%. Neither was built. The first has slots write to the table that all of them read, and the second lengthens full collections, and both need separate machines to judge.

## On separate machines

With the new order and [the new end of dealing](the-end-of-dealing.md), 28 workers of 8 cores on four stripes ran one run of 150 scenarios, and then ten of 20. Each was tried once, and all answers were right. The cluster and the build differ from the first trial's in other ways too.

| Million results a second | One run | Ten runs | Share |
| --- | --- | --- | --- |
| Steady | 6.7 | 5.7 | 85% |
| Whole | 6.10 | 4.67 | 77% |

**All ten ended after 84 to 86 s,** so the shares are mended. Hubs sent 13% more bytes for 12% fewer results, which fits the caches.

The last 15 s ran at half of the rate with the slots 98% busy, and a profile of a shorter trial had 43% of them looking ahead. Once its backlog ended, each run woke its waiting threads to find a whole window of calls, although it could start only a tenth of one.
A run now looks only for its part of the window, and for no more than its budget allows. `WorkerBudgetTest` has that rule. **Its gain has not been timed.** The simulator's night does not look ahead, which is why it had not shown this.
