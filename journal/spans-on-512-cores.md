# Spans and the new scheduler on 512 cores

## The questions

One machine cannot answer these, since its 32 cores fill long before a server, the client or the market does.

1. At 17e28782, COST 10 on 64 workers began at 7.6 million results a second, and fell to 5.1 when the shards merged. With spans, credits and merges out of step, what is the rate, is it flat, and which thread limits it?
2. `Fresh tree` reached 41% of its bound there, and three untuned programs did not end. Do the tails remain?
3. One limping worker in 64 took the stress model to 48%. Is it now set aside, and is no sound machine?

The smallest cluster that answers them is the one of those earlier figures: 64 workers of 8 cores, four stripes of five 8-core coordinators, and 20 hubs of 4 cores.

## Method

The build was ab108c9b, with default settings and no class cache, on AMD EPYC virtual machines with round trips of about 2 ms. Every figure is a single run, in the order below, and none was repeated or left out.
The workers' bare rates added up to 274 billion rounds and 647 million units a second. The earlier figures are from other machines, so small differences mean nothing. The cluster was held for about eight minutes.

## Results

| Work | 17e28782 | Now |
| --- | --- | --- |
| COST 100 from cold | 79%, over 112 million calls | 79%, over 81 million calls in 34.4 s. The digest was right, and each call ran once. |
| COST 10 | 7.6 million a second, and then 5.1 | About 5.6 million. **It was at 97% of 814 million calls when our limit of 150 s stopped it**, so its digest was not checked. |
| `Fresh tree`, with a bound of 13 s | 41% | 54% |
| `Books bump`, on which the scheduler was tuned, with a bound of 20 s | | **Unfinished at 50 s** |
| `Desks fit`, untuned, with a bound of 20 s | | 47% |
| `Desks exposure`, untuned | | 83% |
| `Desks backtest`, untuned | | 69% |
| COST 100, 51 million calls, with one worker running 50 ms in every 500 | 40 s | About 22 s, by the workers' samples. We cut off the run's own report by mistake, so its time and digest are not known. |

The four programs that ended gave the right answer.

## The answers

**1. The rate is no higher, and no thread of ours is full.** Nor is it flat. By the progress lines, which come about every 5 s, it began near 6 million a second, fell as low as 2.6, and then stayed near 5.

| The busiest thread of its kind, in samples of 4 s | 17e28782 | Now |
| --- | --- | --- |
| The client's | 85% | 25% |
| A worker's scheduler | 82% | 60% |
| A hub | 80% | 68% |
| A shard's leader | 60% | 56% |
| Control | 38% | 41% |

So spans took the client out of the way, and it was not the limit. Workers used 3 to 4 of their 8 cores. Coordinators used 4 to 4.6 on average and up to 7, of which a third or more went to links, sockets and the network's tunnel.
The busiest tunnel thread was at 87%, on a machine that sent up to 361 MB a second. That may be the limit here, and would make bytes and frames for each result the next thing to cut. It was not confirmed.

**2. `tree` has lost its long tail, and `bump` has not.** These are a worker's mean busy cores, in steps of 4 s.

| Program | Busy cores of 8 |
| --- | --- |
| `tree` | 1.2, 6.2, 7.6, 7.2, 5.9, 1.7 |
| `bump` | 0.2, 2.9, 7.5, 3.0, 0.6, 1.1, 0.8, 0.2, 0.1, 0.1, 0.1, 0.1 |
| `fit` | 0.7, 4.6, 6.3, 6.4, 5.9, 5.6, 4.9, 3.7, 3.0, 2.7 |

`tree` now loses most in its first seconds. `bump` fills the cluster once and then leaves it nearly idle, with every server idle too, as a plain loop of duplicates that goes one call at a time would. On 32 cores it reaches 54%, so this needs many workers to show.

**3. The limping worker was set aside within seconds, and the run had no tail. But [sound coordinators were set aside too](bugs/busy-coordinators-set-aside.md).**
