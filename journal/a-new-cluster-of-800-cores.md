# A new cluster of 800 cores

[The first minute](first-minute.md) found four causes of a slow start on scaled-down clusters, and estimated 80 to 81% at full size. This run tests that at 98822a44, and then runs five programs that nobody had tuned on.

There were 100 workers of 8 cores, two stripes of five 8-core coordinators with `--shards 10`, and ten hubs of 4 cores. All were AMD EPYC VMs with round trips of 3 ms.
The workers' bare rates ran from 3.2 to 5.0 billion rounds a second, and added up to 392 billion. Every figure is a single run, and none was repeated or left out.

## The stress model

| Run | Seed | Distinct calls | Seconds | Calls a second | Efficiency | Longest stall |
| --- | --- | --- | --- | --- | --- | --- |
| COST 100, the first run on the new cluster, with no warm-up | 133279106093967 | 232,645,460 | 63.4 | 3,668,000 | **85.4%** | 0.8 s |
| COST 1000, on new nodes, with five coordinators and five hubs of 4 cores each | 254828375563359 | 14,164,661 | 35.9 | 394,000 | 91.8% | 0.3 s |

Both digests were right, and executions equalled distinct calls. The same first run gave 43% [before](the-night-on-800-cores.md). We cannot say what each of the four fixes and the ten shards gave at this size.

From the 16th second at COST 100, workers' cores were under 1% idle, and slots had 92% of them. A hub's thread was 61% busy on average and 84% at most, a shard's at most 59%, and the control thread at most 60%.
So the workers are now the limit. Of the missing 15 points, about 4 go to filling and emptying the cluster, and 7 to the workers' other threads, their kernels and their hosts.

The COST 1000 run understates the system, by our mistake: the second reading of the bare rates ran on every worker during its first seconds, and took about 3% of its CPU. That reading is therefore left out too.
Once the cluster was full, slots had 96.5% of the cores, so servers that add 5% are enough. But the goal of 95% was not seen with them.

## Fresh programs

`verify/bench/unseen/Fresh.java` was written from the manual after the tuning. The kinds ran in this order, straight after the COST 100 run, from a client of 4 cores, and only the first found the jar new.
The workers burned 944 million of its units a second, so each bound was 17 s. The client's start counts.

| Kind | Seconds | Share of the bound | Goal |
| --- | --- | --- | --- |
| `tree` | Stopped at our limit of 36 | Under 47% | 70% |
| `refs` | Stopped at our limit of 36, with 4% of the cores still at work | Under 47% | 70% |
| `refs-changed` | 5.4 | | 5% of the first run, and this is at most 15% |
| `argument` | 24.1 | 70% | 70% |
| `skew` | 26.2 | 66% | 70% |
| `hot` | 36.6 | 46% | 60% |

The four that finished gave the right answer. Older programs of the last two kinds had not finished in 55 s.

**Both failures are tails.** `tree` filled the cluster within 4 s, and then its slots' share fell from 87% to 78, 63, 45, 30, 21 and 16%, in steps of 4 s. `refs` held 88% for 8 s, and then took 12 s to empty.
No server's thread was over 50% busy. Hubs sent as many packets as at the peak, for a third of the bytes, which suggests many steals that each brought little. Neither run was traced.

`tree` makes plain recursive calls, and the earlier tree, which used `map`, reached 85%. A worker looks ahead for plain calls only when its own slots are idle, so a busy worker may hold a large subtree that no thief can see.
We tried one more look in each turn whenever a worker had fewer unopened calls than slots. With 16 workers of 8 slots on one machine and calls that sleep 8 ms, three runs went from 70, 70 and 71% to 73% each.
That model does not show the long tail, so it cannot tell whether this is the cure. The change came after the fault checks had begun, and was left out. It is the first thing to try at full size.

## Stripes on 256 cores

At e95908fc, 32 workers of 8 cores and 15 hubs ran COST 10, with `--shards 10` and round trips of 4 ms. Each row had new processes and a warm-up of 10 to 15 s. Digests were right, and executions equalled distinct calls.

| Stripes | Seed | Distinct calls | Seconds | Million a second | [Before](the-night-on-800-cores.md) |
| --- | --- | --- | --- | --- | --- |
| 1 | 61123855398430 | 28,142,072 | 19.0 | 1.48 | 1.5 |
| 2 | 189489413244336 | 50,744,100 | 12.2 | 4.15 | 2.9 |
| 4 | 138375397269888 | 78,828,040 | 16.7 | 4.72 | 3.7 to 4.1 |

The peer was not run again. Against its earlier 1.55 million on such workers, four stripes give 3.05 times, which is too close to the goal of 3 for a single run to settle.

With four stripes no shard's thread was over 35% busy, hubs' peaked at 74% and the workers' schedulers at 88%. So these 32 workers probably cannot fill four stripes, and the step of 1.14 says little about them.
The step of 2.8 is no better a guide, because one stripe did badly. Its rate halved in the last 8 s, while the control leader's machine spent half a core on garbage. An overloaded stripe seems to lose throughput, which was not traced.
