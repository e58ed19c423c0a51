# Where the night's time goes

## The question

The night has run once at full size, [alone and on 620 cores of servers](the-whole-night.md). The target is 400 cores, beside 60 analysts.
On those, how long does it take, what do the machines do meanwhile, and what do idle slots wait for? One machine cannot say, since its cores fill before any server does, and its frames are fat.
The smallest cluster that answers it is the target's own: 100 workers of 8 cores, 40 hubs of 4, and 16 stripes of five 3-core coordinators, whose disks just hold a night.

## Method

The machines are virtual, with round trips of 2 ms, through tunnels that use their own cores. Settings are the defaults, but for `--shards 10`. The analysts are 60 users, who each make one new call a second, twelve levels deep, and the night has a weight of 240.

`verify/bench/sample.py` ran on every machine, at a cost of 0.06 cores, and `timeline.py` made the figures. Some lines that are not in the product (`journal/set-aside/idle-slots.patch` in commit b075b937) charged each millisecond of a slot's idleness to what its scheduler then lacked:
*work* if it had nothing unstarted, *grants* if over half of its window was claims on their way, and *answers* if it had only waiting parents and the control leader had no backlog either.

**The limit** is the model's own arithmetic on the workers' bare threads. That is 4.02 billion calls of 9,130 rounds, at the 429 billion rounds a second that the 100 workers did together just before: **86 s**.
Disks and links would allow less. Three copies are 13 GB for each coordinator, or 150 MB/s, and 5.6 GB/s of bytes received is 70 MB/s for each.

## The first run, at f31b5cb3

**It did not finish.** It ran at a ninth of the limit's rate beside the analysts, so we stopped those after 90 s. After 265 s, with 62% done, it hung for good. So there is no digest, and the tail below is that of the hang. This is one run.

| Measure | Result | Limit |
| --- | --- | --- |
| Time for 2.49 billion calls | 265 s | 53 s |
| Million results a second beside the analysts | 4.7 | 47 |
| The same afterwards | 12.1, and 21 in the best second | 47 |
| An analyst's call before the night: median, p99 | 307 ms, 1.1 s | 72 ms, for three trips at each level |
| The same beside it | 4.3 s, 17.5 s | |

| Seconds until half, 90% and all had | Got under way | Done half of their work | Stopped |
| --- | --- | --- | --- |
| 100 workers | 3, 4, 10 | 150, 161, 164 | 263, 264, 265 |
| 40 hubs | 5, 6, 14 | 154, 163, 165 | 263, 263, 264 |
| 80 coordinators | 5, 6, 6 | 154, 164, 171 | 265, 265, 265 |

| Share of the cores' time | Workers | Hubs | Coordinators |
| --- | --- | --- | --- |
| Computing | 42% | 18% | 21% |
| In the kernel, for packets and syncs | 6% | 27% | 41% |
| Taken by the host | 7%, and up to 52% | 11%, and up to 29% | 9%, and up to 36% |
| Idle while the disk works | 0 | 0 | 3% |
| Idle | 44% | 45% | 25% |
| Cores in the tunnel alone | 0.26 | 0.99 | 0.86 |
| MB/s in and out, and thousands of packets out | 16, 10, 1.1 | 56, 65, 8.5 | 35, 38, 5.7 |

| The slots' time | In calls | Waiting for work | For grants | For answers, with no backlog |
| --- | --- | --- | --- | --- |
| Beside the analysts | 28% | 33% | 11% | 26% |
| Afterwards | 57% | 8% | 22% | 13% |

The machines mostly waited, so what must change is how they coordinate. No thread of ours was full: a hub's used 0.44 of a core, and a shard's 0.12.

### Why the last were last

76 valuations never ended, for a fault on one worker. Two of its slots were blocked on a monitor, and 77 calls were stranded with them. `health` said healthy.
After each step a slot reads how much it has allocated. Since the contract, the patched JDK reported that as an input, and the handler noted the thread in a `ConcurrentHashMap` that virtual threads use too.
A virtual thread that meets a held monitor leaves its slot, and the JVM may make it the next owner. Its slot queues it only after that reading, which waited for the same monitor. We infer that cycle from the two stacks and the code, and have not reproduced it.

The reading also walked the stack, for about 3 µs a call. [The contract's timings](the-contract.md) had shown no cost, because they were taken on a host whose noise was larger.
Slots now read the count directly, and platform threads no longer share that map with virtual ones. The hang has no test.

### What the others waited for

1. **Top-level calls.** A worker held about 0.1 s of them, so every hitch between the client, the control leader and the hubs idled all 800 cores. The cluster's unfinished calls swung between 324 and 1.7 million within two seconds.
2. **The control leader moved 13 times,** 11 of them beside the analysts. Its machine had no idle time, since it also leads two shards and holds six. It fell silent, was deposed, seemed well, and was handed the lead back 5 s later. Each round cost 5 s or more.
3. **The slowest coordinator,** once there was work. The window then stood at its limit of 65,000 claims, a trip took 70 to 95 ms, and one machine's shards held four to ten times the usual claims. 29 were set aside at some time.
4. **Fixed costs leave the coordinators no slack.** One used 1.6 of its 3 cores at 4 million results a second, and 1.9 at 9. A packet costs about 130 µs in the tunnel, and ten logs took 430 flushes a second.

We had expected the servers' CPU for each result to be the limit, as on one machine. It was not reached.

### Changes to the supply

| Change | Alone |
| --- | --- |
| A worker keeps 3 s of its own work in dealt calls (`Provisions`). | With the control leader paused for 4 s in `bin/simulate leaderless`, slots are 88 to 90% busy, from 54 to 60%. The undisturbed `night` takes 35.8 and 36.0 s, against 35.9. |
| A preferred member that falls silent twice in a minute is not handed the lead for a minute (`Relapses`). | Not timed. It would have spared about nine of the 13 moves. |
| The control leader reaches each machine's shards by one trunk. It had a link to each of 800 members, whose polls and heartbeats were 5,000 packets a second on an idle cluster, and a new leader had to open them all. | See the second run. |
| An answer counts 24 bytes against what a client has not read, and no longer the 80 that it takes in memory. Dealing stops at 16 MB of those, which was 0.4 s of the night. | Not timed |

A store of calls at each hub was the other choice. It would need its own rules for stealing, withdrawing and urging, which a worker's queue has already.
The first version of that scenario showed no gain, because its calls took 80 ms, and a worker keeps eight for each slot anyway.
On one machine, a paused control leader costs 1.5 s and no more, so the longer stalls came from the busy machines, and not from the takeover's logic.

## The second question

With rows, sections, two syncs, lanes for small calls and the changes above, does the same cluster finish the night beside the analysts, and what bounds it then? How long does forgetting it take?

## The second run, at a611bc79

**It was worse, and we stopped it after 100 s,** with 11% done. The first start of this cluster never formed, for [a race at a shard's founding](bugs/era-at-founding.md), and the second did. Forgetting was not timed.

| | First 36 s | 36 to 55 s | After the analysts had stopped |
| --- | --- | --- | --- |
| Million results a second | 1.4 | 5 | 2 to 17 |
| Slots waiting with no backlog at the control leader | 55% | 45% | |
| An analyst's median wait, from 359 ms on the idle cluster | 7 s | 3.5 s | |

The control leader moved eight times in a minute. **Whichever machine led it had no idle time left,** while the control thread itself got a third of a core or less, so it fell silent and was deposed.
`Relapses` could not help, since these were elections and not hand-overs. Each new leader also starts the client's allowance again from 13,000 calls. So no worker ever laid in provisions.

This feeds itself. Idle workers send with no patience, and at 1.3 million results a second a coordinator then used 1.8 cores, on 5,900 packets a second and Raft entries back to back. That is what it had used at 9 million.
So rows and sections, which cut the cost of a result, could not show: the servers' cost was not per result.

We had taken the moves of the first run for a fault of the rule that hands the lead back. They were the sign of a machine that is too small for both jobs.

| Change | Why |
| --- | --- |
| From four stripes on, the control leader's machine leads no shard. | Hubs send only to leaders. In the first run, a machine that was set aside had 1.5 idle cores, where its peers had 0.3. |

## The third question

With the control leader's machine spared, a floor under a large run's patience, and one answering frame for each of a hub's, does the night finish beside the analysts?
Packets go with hubs times machines, so the same 400 cores are now 30 hubs and 14 stripes of 4-core coordinators. That changes two things at once, which the budget for clusters forces.

## The third run, at 191a87e8, less two fixes to caches

**Every call was answered after 414 s, against a goal of 180 and a limit of 91.** The client took 88 s more to hand the answers to its consumer, so a user would have waited 502 s.
**The digest was not checked.** We took the last answer for the end, and removed the servers while the client still needed them for its report. The analysts' 1,600 answers were all right.

These machines were slower than the first run's: the workers did 404 billion rounds a second, and the sampler took nearly twice the CPU. The analysts ran for the first 120 s. This is one run.

| Measure | First run | Third run | Limit |
| --- | --- | --- | --- |
| Million results a second beside the analysts | 4.7 | 10.7 | 44 |
| The same afterwards | 12.1 | 9.4 | 44 |
| An analyst's call beside the night: median, p99 | 4.3 s, 17.5 s | 2.1 s, 32 s | 72 ms |
| The same before it | 307 ms, 1.1 s | 385 ms, 0.8 s | |
| Moves of the control leader | 13 | 0 | |
| Forgetting 3.98 billion results, with no run beside it | | 28 s, against a goal of 60 | |

| Seconds until half, 90% and all had | Got under way | Done half of their work | Finished |
| --- | --- | --- | --- |
| 100 workers | 2, 4, 6 | 181, 197, 211 | 412, 414, 415 |
| 30 hubs | 5, 5, 6 | 180, 186, 208 | 406, 412, 414 |
| 70 coordinators | 5, 6, 6 | 185, 191, 199 | 414, 414, 414 |
| The client | | | 502 |

| Share of the cores' time | Workers | Hubs | Coordinators |
| --- | --- | --- | --- |
| Computing | 43% | 24% | 26% |
| In the kernel, for packets and syncs | 6% | 30% | 37% |
| Taken by the host | 3%, and up to 33% | 7%, and up to 28% | 5%, and up to 19% |
| Idle while the disk works | 0 | 0 | 2% |
| Idle | 48% | 39% | 30% |
| Cores in the tunnel alone | 0.20 | 1.11 | 0.95 |
| MB/s in and out, and thousands of packets out | 11, 9, 0.7 | 62, 70, 7.5 | 34, 35, 4.6 |

The slots were in calls for 45% of the time, and waited for grants for 54%. They never lacked work, so the supply is mended.

### Why the last were last

The machines ended within 3 s of each other, and all were waiting for others. For the last 10 s nearly no call began, while 50,000 parents on each worker waited for answers. We did not see from which shard.
The long tail is the client's, which had more work: it handed over about 25 million answers after the last had come, at about 3.5 µs each.

### What stands in the way

1. **The slowest coordinator sets the pace, and the mean one has little slack.** It uses 2.5 of its 4 cores at 10 million results a second, and 1.5 of those in the kernel. All windows stood at 65,000 claims, with trips of 80 to 150 ms.
   At each of three looks, one or two machines' shards held 280,000 to 970,000 claims each, where the median shard held 100,000. Both stripes in question had two machines that led nothing, so a third led up to four shards.
   Setting a machine aside thus makes the next bottleneck, and **sparing the control leader's machine does that to the first stripe for good.** Leads should be shared by load, and not only by health. That is not built.
2. **Packets.** The tunnels alone took 100 of the 400 cores. One answering frame for each request took a hub from 8,500 packets a second to 7,500, where arithmetic had promised 5,000. The cluster's shape changed too.
3. **The client's consumer.** Before each result it looks for a changed setting, which since the contract includes each of the JDK's security properties. Those were five of twelve samples of its thread in the second run.
   At 3.5 µs, 80 million results take 280 s whatever the cluster does. It was 1.2 µs at 02897ca5, on a faster machine. Looking less often would let a changed property go unseen, so we left it.
   That thread also stood still for about 100 s near the end, presumably for one old call, while later ones were answered. We did not trace that.
4. **Parked threads.** A worker held 100,000 to 145,000, with 210 MB of stacks. Its collector took 0.36 cores on four threads, and at any time a few workers were paused for over half of the time. The analysts' calls wait out those pauses.

The night of 151 s had 420 cores of coordinators and 200 of hubs, and no analysts. **We have not run this build on that shape, so we cannot say whether it is faster or slower there.**

Also untried: a lost worker now holds up to 15,000 dealt calls, and each becomes a lost task of its own at its hub and at the control leader. For a fifth of the workers that is 300,000 at once.

### Afterwards, in the simulator

The floor under a large run's patience applied from 4 calls under way for each slot. That took `rounds` from 90% of the slots' time to 74%, and `lopsided` and `spine` down ten points. It now applies from 64, which restores all three. The second run had 230.

The three clusters took 750 core-hours. About 90 of those went on waiting for a run that had hung, and 80 on one that had not formed.

## The fourth question

The third run's logs showed three things that its tables had not: workers paused for 1 to 3 s in every collection, each such pause counted against their calls, and it made small calls wait for a shard's whole line.
With those mended, and the client's floor removed, does a night keep its rate, do the analysts wait under 250 ms, and what does cutting off a fifth of the cluster cost?

One machine cannot say, since the pauses come of round trips and heaps that only separate machines have. A quarter of the night on a quarter of the machines gives each worker the same load, at a quarter of the price.
It cannot show what grows with hubs times coordinators. The budget that is left pays for one whole night, which is kept for the final build.

## The fourth run, a quarter of the night, at 935718a5

**It took 288 s, against a goal of 180 and a limit of 90. The digest was right,** through a cut of two coordinators with the control leader, two hubs and five workers, from 57 to 87 s. **The analysts waited 2.3 s, against a p99 of 250 ms.** This is one run.

It had 40,000 portfolios under 500 scenarios, which is 1.01 billion calls, on 24 workers of 8 cores, 8 hubs of 4, and three stripes: one of 6-core machines and two of 4. That is 102 cores of servers.
The limit is 9,215 billion rounds at the 102 billion a second that the workers did on bare threads. All 60 analysts ran, which is four times their share, and they stopped at 135 s. The build also counted its frames.

| Measure | Third run | This one | Limit or goal |
| --- | --- | --- | --- |
| Thousand results a second for each worker, after the analysts had stopped | 94 | 168 | 466 |
| The same beside them, from 20 to 50 s | 107 | 160 | |
| The same during the cut, still over all 24 | | 96 | |
| The slots' time in calls | 45% | 62% | |
| From the last answer to the client's end | 88 s | Under 1 s | |
| Workers' pauses for collections: median, longest | 0.92 s, 2.9 s | 0.16 s, 0.52 s | |
| Child processes started for blamed calls | 322 | 0 | 0 |
| Longest stall | | 4.5 s | 5 s |
| Calls that ran twice | | 0.08% | |

A quarter of the hubs and of the stripes is also fewer links for each, so not all of that gain would reach the whole night.

| An analyst's call, begun | Calls | Median | p99 | Longest |
| --- | --- | --- | --- | --- |
| In the 16 s before the night, on a cold cluster | 326 | 0.9 s | 8.3 s | 8.4 s |
| In its first 20 s | 376 | 2.3 s | 5.1 s | 5.3 s |
| From 20 to 55 s | 549 | 2.5 s | 6.9 s | 8.8 s |
| From 55 to 62 s | 64 | 7.2 s | 13 s | 13 s |
| In the rest of the cut | 332 | 2.8 s | 6.9 s | 8.5 s |
| After it | 702 | 2.3 s | 10.7 s | 23 s |
| After the night, from a new client | 368 | 0.36 s | 2.9 s | 3.1 s |

All their answers were right.

| Seconds until half, 90% and all had | Got under way | Done half of their work | Finished |
| --- | --- | --- | --- |
| 24 workers | 5, 8, 14 | 160, 174, 192 | 288, 288, 288 |
| 8 hubs | 8, 8, 8 | 164, 170, 182 | 288, 288, 288 |
| 15 coordinators | 8, 8, 8 | 164, 167, 168 | 288, 288, 290 |

| Share of the cores' time | Workers | Hubs | Coordinators |
| --- | --- | --- | --- |
| Computing | 57% | 21% | 25% |
| In the kernel, for packets and syncs | 5% | 21% | 27% |
| Taken by the host | 13%, and up to 40% | 28%, and up to 48% | 20%, and up to 43% |
| Idle while the disk works | 0 | 0 | 2% |
| Idle | 25% | 31% | 26% |
| Cores in the tunnel alone | 0.08 | 0.33 | 0.28 |
| MB/s in and out, and thousands of packets out | 16, 14, 0.5 | 74, 87, 3.4 | 63, 59, 2.8 |

**There was no tail:** every machine ended within 2 s. The hosts took four times as much of the servers' cores as in the third run, and leads moved 44 times because a machine was full.
The coordinators' disks were 90% full at the end, so a whole night needs more than 12 stripes of these machines.

The cluster took 37 core-hours.

## The fifth question

On separate machines a worker's scheduler takes 0.6 to 0.85 of a core whatever the rate, and on one machine it does not. What does it do, and what else do workers, hubs and coordinators spend their cores on?
A profiler on real machines can say. A seventh of the night's cluster gives each machine the night's load: 14 workers, four hubs and two stripes.

## The fifth run, a tenth of the night on a seventh of the machines, at 6d27e7b0

**Each worker saved 232,000 results a second, which at full size would be a night of 173 s.** The run took 123 s, with the right digest and no cut. Its servers had 66 cores, which is a sixth more than the night's share.
The analysts ran for the first 70 s, and waited a median of 0.8 to 1.2 s and a p99 of 1.7 to 3.1 s. Before it they waited 337 ms, with a p99 of 647.

The build is nearly that of the fourth run, which made 160,000 and 2.3 s. These hosts took 6 to 11% of the cores, and those took 13 to 28%. So much of the fourth run's unmeasured 100 ms a level was probably the hosts'.

async-profiler sampled two workers, a hub and two coordinators every 2 ms, with the kernel's stacks.

| Thread | Cores | What it did |
| --- | --- | --- |
| A worker's slots | 5.8 | 75% is the model's own arithmetic. No other method has 2%. |
| Its scheduler | 0.76 | It waits for memory. A third of its samples are in the loads that fetch rows and messages ahead, which the slots' cores wrote or which are long cold. It neither spins nor scans. |
| Its collector | 0.2 | |
| A hub's loop | 0.63 | Copying values is 12%, and fetching claims ahead 15%. |
| A coordinator's shards | 0.72 | 39% looks keys up in the store, mostly waiting for memory. |
| Its logs' writers | 0.40 | **65% is the kernel's first touch of new pages for the page cache,** which a virtual machine pays until it has used all its memory once. Syncing is 16%. |

So the scheduler's cost is for each result after all, at 2.9 µs, and is larger where more calls are under way than fit a cache. "At any rate" was a wrong guess from two runs whose slower one had more calls under way.
A worker had 0.9 idle cores of 8. The cluster took 17 core-hours.

## The sixth question

Does that rate hold at full size, where each hub has 70 machines to send to and each worker 140 shards, through the cut and beside the analysts? If not, what grows with the size? This needs the target's own cluster, and comes before the last changes so that they can follow from it.

## The sixth run, the whole night, at 6d27e7b0

**It took 288 s, against a goal of 180 and a limit of 85. The digest was right.** There were 100 workers of 8 cores, 25 hubs of 4, and 14 stripes, the first of 8-core machines and the others of 4. So the servers had 400 cores.
Two coordinators with the control leader, six hubs and twenty workers were cut off from 60 to 90 s. The analysts ran throughout. This is one run.

| Seconds | Million results a second | An analyst's median | p99 |
| --- | --- | --- | --- |
| The 10 before the night | | 283 ms | 486 ms |
| 0 to 20 | 11 | 0.9 s | 3.1 s |
| 20 to 58 | 20 | 1.1 s | 4.3 s |
| 58 to 90, the cut | 6 | 2.5 s, and 8.4 in its first 8 s | 16 s |
| 90 to 125, after the heal | 3 | 11.5 s | 34 s |
| 125 to 170 | 14 | 2.3 s | 12 s |
| From 170 | 19 | 0.8 s | 4.1 s |

**About 80 s went to the cut and [a storm of leaders](a-storm-of-leaders.md),** which no smaller cluster had shown. The longest stall was 16 s, and 0.14% of the calls ran twice.
Undisturbed, a worker had 4.5 slots in use and 1.6 idle cores, a hub 1.3 idle cores and a coordinator 1.1. The machines finished within 3 s of each other. The cluster took 218 core-hours.

## The seventh question

After each of the sixth run's two faults, workers' schedulers were full and their slots idle for over 10 s. Do the [changes to new leaders](a-storm-of-leaders.md) end that, and what is left of it? A seventh of the cluster showed the same stall before.

[The entry on those changes](a-storm-of-leaders.md#what-they-gained) has the answer. The run took 138 s for 160 scenarios, with the right digest, and the cluster 16 core-hours.

## The eighth question

A coordinator's fixed costs go with its logs. Are five shards in a stripe better than ten? Three stripes with the night's share of workers and hubs can say, with both on the same machines in turn.

No. Each run was on new processes and empty disks, beside the analysts, and the figures are for its seconds 20 to 60.

| In the order run | Five | Ten | Five | Ten |
| --- | --- | --- | --- | --- |
| Slots in use on a worker | 4.4 | 4.6 | 4.3 | 5.2 |
| Idle cores of a coordinator | 1.4 | 1.2 | 1.3 | 1.1 |
| The analysts' median, in s | 1.0 | 1.3 | 0.8 | 1.0 |

Five saves a tenth of the packets and 0.1 to 0.2 cores, and is slower, presumably since one thread then has a machine's whole share. Ten stays.
The script replaced the cluster under the first three runs before they had ended, and no digest was read. The cluster took 34 core-hours.

## The ninth question

With those changes, what does the whole night take through the cut and the heal? How long does forgetting it take beside a tenth of another? The cluster is the sixth run's.

## The ninth run, the whole night, at cb443608

**It took 296 s, against a goal of 180 and a limit of 86. The digest was right.** The storm was gone, but [a shard stood still in the cut](a-storm-of-leaders.md#the-next-failure), and that cost as much. This is one run.

| Seconds | Million results a second | An analyst's median | p99 |
| --- | --- | --- | --- |
| The 10 before the night | | 449 ms | 823 ms |
| 0 to 20 | 9 | 1.0 s | 3.8 s |
| 20 to 58 | 18 | 1.6 s | 7.1 s |
| 58 to 90, the cut | 1 | 14 s, and 39 in its first 8 s | 52 s |
| 90 to 125, after the heal | 8 | 1.2 s | 9.0 s |
| 125 to 170 | 13 | 1.2 s | 12 s |
| From 170 | 19 | 1.2 s | 5.7 s |

| Seconds until half, 90% and all had | Got under way | Done half of their work | Finished |
| --- | --- | --- | --- |
| 100 workers | 4, 6, 11 | 174, 185, 194 | 290, 292, 292 |
| 25 hubs | 6, 8, 8 | 176, 182, 183 | 289, 292, 298 |
| 70 coordinators | 7, 7, 7 | 178, 182, 190 | 292, 292, 293 |

| Share of the cores' time | Workers | Hubs | Coordinators |
| --- | --- | --- | --- |
| Computing | 52% | 25% | 22% |
| In the kernel, for packets and syncs | 6% | 27% | 31% |
| Taken by the host | 5%, and up to 16% | 8%, and up to 25% | 10%, and up to 45% |
| Idle | 38% | 40% | 34%, and 2% more while the disk works |

There was no long tail. The longest stall was 17 s, eight of the analysts' calls were refused as unreachable, and 0.10% of the calls ran twice. Workers waited for the fullest coordinator, which had 0.2 idle cores at nearly every look.

Forgetting the 4.06 billion results took 48 s. A tenth of a night beside it took 38 s, and the next tenth 32 s, so it cost that run 19% against a goal of 5. The cluster took 263 core-hours.

## The tenth question

In the ninth run one shard's leader stood still during the cut, and we infer that it was searching its keys once for each hub and worker that had left. Does the night get through the cut when those share a search? Only the full size has shown the stall.

## The tenth run, at 0221cf5b

**It did not finish.** The budget for clusters ran out after 330 s, with 77% done, so there is no digest. The analysts' calls were all answered, and rightly.

It made 12 million results a second before the cut, where the ninth made 18. The hosts took twice as much of the workers' cores, and 13% of the servers', with up to 59% of one coordinator's. The new code acts only when a link closes, so we put that down to the hosts, but did not show it.

No hub on the majority's side was without a leader for 3 s during the cut, and the slots were back at their earlier rate after 18 s. Analysts who called in its first 8 s waited 12 s, against 39. So the stall did not recur, in one run at a lower load.
The control leader moved five more times after the heal, and an analyst waited up to 56 s. We did not trace that. The cluster took 212 core-hours.

## What stands in the way

1. **Slack.** With 400 cores, a coordinator has about 1.1 idle cores of 4, and the hosts take up to 2 from some. The fullest sets the pace, and in the cut three machines do the work of five. The night of 151 s had 620 cores and no cut.
2. **Each full-size cut has found a new failure,** and each was work that grows with all the keys under way. Seven million are under way, so that a slow shard does not idle the slots, and all must be repeated after a loss.
3. **A worker** spends 10 µs beside a call's 19 of arithmetic, so even perfect servers would give about 150 s.
4. **Analysts** share logs and cores with the night. Twelve levels take 0.3 to 0.6 s on the idle cluster, which is over the goal already.

## The eleventh question

Workers now have [one budget](one-budget.md), and servers [bounded queues](bounded-queues.md). On 16 workers those seemed to cost a third of the rate. What do they cost the whole night, through the cut, and what do idle slots lack now?
The budget goes by delay, and delay grows with the number of shards, so only the full size can say. The cluster is the sixth run's. A few lines that are not in the product print what each worker has under way.

## The eleventh run, the whole night, at fac5c5c8

**It took 315 s, against a goal of 180 and a limit of 87. The digest was right,** and so were the analysts' 13,426 answers. The cut was from 60 to 90 s. This is one run.

| Seconds | Million results a second | An analyst's median | p99 |
| --- | --- | --- | --- |
| The 10 before the night | | 325 ms | 688 ms |
| 0 to 20 | 12 | 0.9 s | 4.8 s |
| 20 to 58 | 18 | 1.0 s | 3.4 s |
| 58 to 90, the cut | 11 | 1.8 s | 6.4 s |
| 90 to 125, after the heal | 11 | 1.8 s | 5.7 s |
| 125 to 170 | 15 | 1.2 s | 4.1 s |
| From 170 | 13 | 0.8 s | 6.9 s, and 15 at most |

The bounds had ended the long stalls. The client never waited more than 2.4 s for an answer, where it had waited 17, and no call was refused. But the rate fell as the night went on.

| Seconds until half, 90% and all had | Got under way | Done half of their work | Finished |
| --- | --- | --- | --- |
| 100 workers | 2, 2, 5 | 150, 166, 184 | 310, 310, 312 |
| 25 hubs | 4, 6, 6 | 150, 162, 168 | 310, 310, 312 |
| 70 coordinators | 6, 6, 6 | 152, 156, 157 | 312, 312, 312 |

| Share of the cores' time | Workers | Hubs | Coordinators |
| --- | --- | --- | --- |
| Computing | 51% | 25% | 25% |
| In the kernel, for packets and syncs | 5% | 27% | 31% |
| Taken by the host | 4%, and up to 50% | 6%, and up to 18% | 7%, and up to 45% |
| Idle | 40% | 41% | 34%, and 3% more while the disk works |

There was no long tail: all machines were waiting for each other to the end. Slots were in calls for 47% of the time.

| What an idle slot lacked, from 170 s on | Share |
| --- | --- |
| Room in the budget, since a fifth of its claims and commits were late | 70% |
| Grants, with a full window | 27% |
| Top-level calls | 1% |

**The machines mostly waited for one or two coordinators,** whose shards had fallen off [a cliff at their logs](a-cliff-at-the-log.md). Our first guess was the budget's weight on late calls, since it stopped all workers for seconds at a time. But the slow shards never ran dry meanwhile, so it cost no rate.
Leads changed hands 386 times after the start, and each change emptied every worker's cache.

The cluster took 259 core-hours. Of those, 37 went on holding it while the client worked out the expected digest.

## The twelfth question

Is it the limit on entries under way that holds those shards? And where does an analyst's call wait?
One machine's trips are too short to show either. A seventh of the cluster gives each machine the night's load, and the old rules and the new can take turns on it.

[It was that limit.](a-cliff-at-the-log.md#what-it-gained) Without it each worker saved 246,000 results a second, and **its scheduler's thread became the bottleneck.** Where that had 0.85 of a core or more, answers stood in its line for over 100 ms and two slots idled.

In a third run, a third of the workers had each size of window, and all their slots' threads went to nice 10 and back every 8 s. The figures are thousands of steps a second on a worker, and the workers differ by up to a half.

| Window | In the second run, when all had 65,000 | In the third, at nice 0 | At nice 10 |
| --- | --- | --- | --- |
| 16,000 | 340 | 314 | 329 |
| 33,000 | 403 | 412 | 432 |
| 65,000 | 392 | 426 | 432 |

A narrower window gains no rate, so we left it. The analysts' median was 0.7 s in that run, against 1.05.
Nice slots gain about 3%. We did not build that: a program's threads and processes would inherit it, and a worker would lose to any other process on its machine.
The three runs took 32 core-hours.

## The thirteenth question

With that cliff gone, [a cheaper cut](the-cut.md), a thread for a worker's socket and [a control leader that does not stand still](a-small-calls-path.md), what do the night, its cut and the analysts come to?
Does a witness that stands in for a slow holder pay? And is it the workers' caches that [ten runs](ten-runs.md) outgrow? Four stripes are the fewest that spare the control leader's machine, as the night's cluster does.

## The thirteenth trial, on four stripes, at 938c87fd

There were 28 workers, seven hubs and 20 coordinators, of which the first stripe's had 6 cores. Small calls were traced. Each row is one run, beside the analysts, with the right digests.

| Run | Time | Million results a second, once under way | An analyst's median and p99 there |
| --- | --- | --- | --- |
| 400 scenarios, cut from 55 to 85 s | 169 s | 6.8, and 2.2 in the cut | 0.74 and 1.8 s, and 1.6 and 8.9 in the cut |
| 230, with a witness standing in for slow holders | 81 s | About 6.2 | 0.72 and 2.3 s |
| 150 | 50 s | 6.7 | 0.57 and 1.8 s |
| Ten runs of 20 | 84 to 86 s each | 5.7 | 0.69 and 2.1 s |

A worker now saved 243,000 results a second, against 135,000 to 180,000 in the eleventh night. In good stretches it had 0.9 idle cores of 8, so **the workers had become the limit,** with the hubs' threads close behind at 0.7.

In the cut one remaining coordinator's disk stood still for 7 s, and later for 4. With two of five cut off, that stops its stripe, and one analyst waited 10 s. We take it for the host's doing, since that machine wrote next to nothing while its disk was always busy.

`SCHED_BATCH` on the slots' threads, switched every 8 s, showed nothing. The cluster took 86 core-hours.

## The fourteenth question

Does that rate hold at full size, where a hub's sections are a third as thick and the slowest of 70 coordinators counts? What does the whole night take now, through the cut? The cluster is the sixth run's.
Its 100 workers' machines can then carry 800 workers of one core, which says what [the end of dealing](the-end-of-dealing.md) and [less optimizing](one-core-workers.md) have gained, with no second cluster.

## The fourteenth run, the whole night, at 9ac7b8f3

**It took 209 s, against 315 before these changes, a goal of 180 and a limit of 84. The digest was right,** and so were the analysts' 7,256 answers. This is one run.

**Part of that gain is the hosts'.** They took 0.5 to 2% of the cores, where they had taken 4 to 7%, and this seed had 2% fewer calls. We could not afford to alternate the builds at this size. On the same machines, the log's limit and the kept caches gave 12%.
The four stripes of the thirteenth trial had hosts that took 3 to 5%, and made the same rate for each worker as this run.

| Seconds | Million results a second | An analyst's median | p99 |
| --- | --- | --- | --- |
| The 10 before the night | | 182 ms | 302 ms |
| 0 to 20 | 14 | 0.7 s | 2.0 s |
| 20 to 58 | 24 | 0.8 s | 2.4 s |
| 58 to 90, the cut | 15 | 1.4 s | 4.8 s, and 6.4 at most |
| 90 to 125, after the heal | 17 | 1.2 s | 4.2 s |
| 125 to 170 | 22 | 0.7 s | 2.3 s |
| From 170 | 23 | 0.7 s | 2.7 s |

The client waited at most 2.7 s for an answer, no call was refused, and 0.06% of the calls ran twice. The control lead moved once in the cut and once back.

| Seconds until half, 90% and all had | Got under way | Done half of their work | Finished |
| --- | --- | --- | --- |
| 100 workers | 6, 6, 10 | 110, 124, 130 | 206, 206, 206 |
| 25 hubs | 6, 6, 8 | 110, 124, 126 | 206, 206, 208 |
| 70 coordinators | 6, 6, 6 | 112, 114, 116 | 206, 206, 208 |

| Share of the cores' time | Workers | Hubs | Coordinators |
| --- | --- | --- | --- |
| Computing | 69% | 29% | 28% |
| In the kernel, for packets and syncs | 5% | 30% | 32% |
| Taken by the host | 0.5%, and up to 5% | 2%, and up to 7% | 2%, and up to 10% |
| Idle | 26% | 39% | 36%, and 2% more while the disk works |

There was no long tail. Slots were in calls for 66% of the time. From 125 s on, an idle slot lacked grants for two thirds of its time, and room in the budget for a quarter.

### 800 workers of one core

Each of the 100 machines then ran eight workers, each held to a core. The servers were two stripes, one of 8-core machines and one of 4, and 15 hubs. Both digests were right.

| At COST 100 | Seconds | Efficiency | The same [at cb443608](800-workers-again.md), on 400 machines |
| --- | --- | --- | --- |
| 30 scenarios, on new workers | 35 | 36% | |
| Then 120 | 84 | 60% | 50% |

The slow end is gone. From 15 to 45 s no core idled, and of each the slot had 74%, the scheduler 12, the optimizer 4, and the tunnel 3. The rate was then 3.2 million a second, or 66% of the limit.
Later the workers idled for 12% of the time, while claims gathered at the stripe of small machines. So **80% is out of reach even with perfect servers,** as long as a slot has only three quarters of its core.

`bin/cache-classes` failed on 3 of the 197 machines, and on one in the eleventh run. Our script threw its output away, so the cause is not known. Those nodes ran without the cache. The cluster took 232 core-hours.

## What stands in the way now

This replaces the list above.

| Goal | Reached | What stands in the way |
| --- | --- | --- |
| The night in 180 s | 209 s | At 24 million a second it would take 169 s. The start costs 8 s, the cut 12, the heal 9, and slower stretches and the end 11. The lost workers explain only 6 s of the cut. In it three coordinators do the work of five. |
| Any higher rate | | All three kinds of machine are nearly full at 24 million. A worker has 1.2 idle cores of 8, a hub's one thread is 80% busy, and the fullest coordinator has 0.8 idle cores. No [profile](the-schedulers-thread.md) has a large cost left. |
| Analysts' p99 of 250 ms | 2.4 s | The idle cluster's p99 is already 302 ms. Beside the night [a level takes 60 ms](a-small-calls-path.md), of which the log has 19 and the wires 16. It would take servers that are not full, and direct links. |
| No wait over 5 s in the cut | 2.7 s for the night, and 6.4 for one analyst | See [the cut](the-cut.md). |
| 80% on 800 workers | 60% | A quarter of each core goes to scheduling, compiling and packets. |
| Twice the peer | [1.2 times](one-machine-beside-the-peer.md), before the idle end was fixed | That leaves 7.3 µs a call, and the servers and the worker take 12.5. |

Two ideas would relieve all three kinds at once, and neither was tried. Leases on an argument would save most claims. A whole scenario for each worker would nearly halve the requests for curves, but needs twice as many calls accepted ahead.
