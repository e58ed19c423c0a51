# A real night, with analysts and faults

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The question

[The whole night](the-whole-night.md) has run only with short calls, alone, and with no fault. Does it keep 90% of 800 cores busy at COST 100 beside 60 analysts?
And when a stripe loses two machines, two other machines limp and a fifth of the workers go, is the digest right, does nothing stall for over 5 s, and do the remaining cores stay 85% busy?

`bin/night` rehearsed that three times on 32 cores. Each digest was right, and the longest stall was 0.8 s. But the dead workers' cores went to the living there, and the stores were nearly empty.
Only 800 workers' cores and a terabyte of disks can say the rest.

## Method

The build was d97fcd27, on AMD EPYC virtual machines with round trips of 2 ms. There were 100 workers of 8 cores, 17 hubs of 4, and 14 stripes of five coordinators, with 3 cores each but for 4 in the first stripe. That is 283 cores of servers.
All settings were the defaults, the shards too. The night was the new cluster's first run, and it was run once.

    knotwork stress --portfolios 40000 --scenarios 2000 --cost 100 --json

Sixty analysts of `SharedDay` each made a call twelve deep about every five seconds. After 488 s, within five seconds, we destroyed the control leader's machine, a second of the first stripe and 20 workers' machines.
One worker and one machine of the second stripe then ran for 50 ms in every 500 until the end. `verify/bench/halves.py` read the logs.

Efficiency is the rounds of work a second, over what the workers burned in `BareThreads` just before. That was 426.6 billion for all, and 339.5 billion for the 79 sound survivors and a tenth of the limping one.

## Results

| | First half | From the faults until the disks were short | Whole second half | Goal |
| --- | --- | --- | --- | --- |
| Valuations | 40.6 million | 20.8 million | 39.4 million | |
| Seconds | 486 | 321 | 1,145 | |
| Efficiency | **91.0%** | **88.7%** | **47%** | 90%, then 85% |
| Analysts' calls | 4,916 | 3,287 | | |
| Their median | 486 ms | 605 ms | | |
| Their p99 | 2.4 s | 4.4 s | | 0.5 s |
| Their worst | 15.5 s | 10.4 s | | |

The digest was right. There were 4,085,898,000 distinct calls, and 368 more executions were reported, though a dead worker's last are not counted. Ten seconds after the last fault, `health` named every dead and limping machine.

Valuations in each five seconds went 429, 226, 168, 241, 305 and 399 thousand through the faults. So no such period was empty, but the longest gap between two answers is not known: `stress` keeps only the longest of the run, and **that was 497 s**.

## The mistake: too little disk

Five machines each keep three fifths of a stripe, and I sized the disks for that. When two are away, the other three take everything, as the manual says. They had 20 GB each and under 4 GB free at 77% of the night, so the cluster refused new calls and said why.
The analysts' threads ended with that error. My script waited only for the night's end, so seven minutes passed before I looked, at a cost of over 100 core-hours. **The goal of no stall over 5 s was therefore missed**, and the budget did not allow a second night.

The manual's remedy worked with the night still open. `forget --older-than 12m` let it go on after about 90 s. A second, of `3m`, overtook that one, and the night paused for another 45 s meanwhile. I also replaced one dead machine, which caught up under load.
Between those pauses the night ran at its earlier pace. Forgetting cuts one shard at a time, about ten seconds for each of 70. It was luck that the full stripe came first.

## The analysts' tail

The waits of 5 to 15 s in the first half came while [one hub had half of its CPU](bugs/half-speed-hub-queues.md). In the second, the faults themselves cost up to 8.2 s. I did not trace the waits of 8 and 10 s that came one and four minutes later.
The median is 40 ms for each level of a call. On the idle new cluster, the first calls took about a second each, probably because each reached a worker that had yet to load the program.

## Two programs that did not end before

While the client checked the digest, the damaged cluster ran the programs for which [long loops](long-loops.md) were changed. A `forget` was still running. Both were right, and both are now tuned programs.
The 80 workers' rates added up to 837 million units a second, the limping one's in full, and the bounds follow from that.

| Program | Bound | Time | Share, against a goal of 75% |
| --- | --- | --- | --- |
| `Desks fit` | 20.3 s | 38.7 s | 53% |
| `Books bump` | 18.9 s | 31.5 s | 60% |

The simulator had promised 88% for `fit`. A real worker's busy cores fell from 6.8 to 2.3 through that run, and stayed above 7 in `bump`.
