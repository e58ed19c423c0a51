# 800 workers again

## The question

[The last run on 804 workers of one core](checking-800-workers.md) reached 59% at COST 100, where the goal is 80%. Its hubs were the likely limit, and sections have since made them cheaper.
What do 800 such workers reach now, with servers adding 15%? Do the brief's three failures of scale still hold off? What 800 links, tunnels and compilers cost cannot be seen on fewer machines.

## The cluster

No cluster of over 500 machines was to be had. So 400 machines of two cores each ran two workers, each held to one core and a heap of 2.4 GB. That keeps 800 links and compilers, and halves the tunnels.
The servers were two stripes of 6-core machines with `--shards 10`, and 15 hubs of 4 cores. The build was cb443608, with no cache of classes. Each figure is one run. The cluster took 214 core-hours.

## The stress model

**It reached 50%, which is worse than the last run's 59%.** Both digests were right. `BareThreads` gave 425 billion rounds a second, so the limit was 52.5 s.

| At COST 100 | Distinct calls | Seconds | Efficiency | Calls that ran twice |
| --- | --- | --- | --- | --- |
| The cluster's first run | 50 million | 44 | 25% | 0 |
| The next | 245 million | 106 | 50% | 71,221 |

| Seconds | Slot, of a worker's core | Scheduler | Compiler | Idle | A hub's packets a second |
| --- | --- | --- | --- | --- | --- |
| 0 to 10 | 39% | 8% | 28% | 15% | 7,500 |
| 10 to 30 | 64% | 8% | 16% | 0 | 8,300 |
| 30 to 70 | 72% | 8% | 7% | 0 | 8,600 |
| 80 to 100 | 32% | 13% | 16% | 22% | 20,700 |

The workers' figures are of ten sampled machines. No hub or shard was full before the tail, so the hubs are no longer the limit.

- **The compiler** still took a quarter of the core at the start of the second run, and 7% a minute later. Between 30 and 70 s the run went at about 62%.
- **The tail** is the last seventh of the calls, which took a third of the time. Packets more than doubled, and compilers began again. We suspect that the three seconds of calls which each worker keeps are uneven when dealing ends, and that evening them out by stealing is slow among 800. The earlier run had no such store. This was not traced.

## The three failures of scale

    bin/faults load --scale --seconds 170

The only fault was killing the worker that the load named.

| | What the record shows |
| --- | --- |
| P1 | 718,652 values were right, with no unplanned error. |
| P2 | All 306,706 results were read again. |
| P3 | 4,536 calls had concurrent callers, and nobody saw a second answer. |
| P4 | 165,602 calls were accepted. The longest reassignment was 5.2 s and the slowest short call 7.5 s, both in the load's first 8 s. |
| P5 | 11,244 calls were refused, in 38 ms at the median. |
| S1 | 22,000 requests for one key caused one execution. |
| S2 | 228 trees twelve deep finished. The workers' peaks add up to 51,904 waiting parents, on 800 slots. |
| S3 | A worker was lost with 69,888 callers attached, and its call ran again after 0.27 s. |
