# What limits short calls on many machines

## The question

[At COST 10 on 512 cores](spans-on-512-cores.md), none of our threads was full, and workers used under half of their cores. One machine cannot show why, since its cores fill first.
Is a worker held back by its window, by its supply of top-level calls, by one slow server at a time, or by the network? And where does each role's CPU go when frames are as thin as they are there?

Half of that cluster keeps its proportions: 32 workers of 8 cores, two stripes of five 8-core coordinators, and 10 hubs of 4 cores.

That half made 6.1 million results a second, which is more than the whole had. So something grows worse with size, and only the target's own size can show what: 100 workers, twelve stripes and 40 hubs.
Does the rate follow the machines when no coordinator is set aside, and does a wider window raise it?

## Method

Both clusters ran f2129ad9 on AMD EPYC virtual machines, with round trips of 2 to 3 ms, through tunnels that use the machines' own cores. A few added lines printed each worker's window once a second, and a profiler sampled some nodes of each role.
On the larger one, the rule for starved nodes was off, and the window's limit could be changed in mid-run. Every figure is one run. The clusters were held for four and six minutes.

## On 256 cores, the window

| Work | Result |
| --- | --- |
| COST 10 from cold, 51 million calls | 4.3 million a second |
| COST 10, 202 million calls | 6.1 million a second, and flat |
| COST 100, 28 million calls | 87%, by the client's speed |

All three digests were right, and each call ran once. At COST 10 a worker's window stayed at its limit of 16,392 steps, of which 12,000 to 13,000 were claims on their way. A claim's round trip took 30 to 36 ms, and the slots idled for two fifths of the time.

| CPU for a result | µs |
| --- | --- |
| Slots, of which the call's own work is three quarters | 22 |
| The worker's scheduler | 2.6 |
| A hub's thread | 1.15 |
| Coordinators: the leader 1.4, the log 0.85, applying 0.65, merging 0.3, sockets 1.05, and most of the rest in the tunnel | 7.4 |

Each hub also paused for 25 to 40 ms about once a second, to copy its cache's young objects.

## On 800 cores, the control thread and the packets

Neither run ended within its limit, so no digest was checked. From cold, 40 s gave about 1.8 million results a second. The next run made 2 to 3 million, and then 7 to 8 million once the window's limit was four times as high.

1. **The control thread was full,** at 80% and more, with pauses for garbage of up to 215 ms. Seven tenths of it went to reports of long waits. For seconds on end, workers knew of a backlog and were dealt nothing. [That is a bug](bugs/waits-flood-the-control-leader.md).
2. **For other seconds on end there was no backlog,** although the client had millions of calls left. [It had not heard that it could send more](bugs/client-waits-on-a-stale-limit.md).
3. **Packets cost more than results.** A coordinator's tunnel was 55 to 90% busy at 15,000 packets a second of 1 to 3 KB, where the smaller cluster's had carried 9,000 of 20 KB. A hundred hubs, counting those inside coordinators, each had a link to all five members of 120 shards.
   One coordinator that led nothing spent 1.1 cores on the heartbeats of its links.
4. **The hosts were busy.** They took from 1 to 36% of the CPU time of the four machines that we compared, and most from the coordinators, which woke most often.

These feed each other. A worker with no work says that it is in a hurry, so frames get thinner, round trips longer, and more waits pass the second.

## Wrong guesses

We had blamed bytes, since a tunnel had been busy on a machine that sent 361 MB a second. Here the tunnels were as busy at 15 MB. We had also taken a control thread at 41% over four seconds for one with room, and had never asked what it was doing.

## The next question

With sampled waits, a fresh limit, the wider window and [trunks](trunks.md), what limits 100 workers? Eight stripes and 50 hubs should carry the target, by the costs above.

That build was 92eeb27e. From cold it made 142 million results in 22.3 s, with the right digest. A second run made 7 to 11 million a second until our limit of 55 s ended it. The control thread was at 26%, a hub's at 42%, and workers always knew of a backlog.
Spacing a trunk's frames by 600 µs in place of 250, from the 30th second, saved a fifth of the links' CPU and did not clearly change the rate.

**The slowest coordinator now set the pace.** Its host took half of its CPU. Its two shards held 1.8 and 2.2 million claims, where the others held 0.23 million, nearly all for parents that waited on those two.
Its heap grew to 4.8 GB, and it spent 30% of its time in collections of up to 900 ms. Workers meanwhile went on starting trees, came to hold 220,000 parents each, and spent over half a core on garbage. About five of the 40 machines lost a quarter or more of their CPU at any time.

So the next question is whether a slow coordinator now keeps its throughput and gives up its leads, with the twelve stripes that a whole night's data needs. The same cluster can show whether the tails of other programs remain.

## With slow coordinators set aside

That build was 19cf8b16, on 100 workers, twelve stripes and 40 hubs. Several things changed at once, the cluster's shape among them, so we cannot say what each gained.

| Work | Result |
| --- | --- |
| COST 10 from cold, 143 million calls | 9.9 million a second |
| COST 10, 809 million calls | **20.2 million a second,** and 23 to 24 after the first ten seconds |
| `Fresh tree`, with a bound of 11.6 s | 19.6 s in `main` |
| `Books bump`, with a bound of about 9 s | Unfinished at 32 s. The client's main thread was 79% busy. |

The three answers were right. In the long run 3,285 calls ran twice, probably as leads moved. Five coordinators were set aside during the two runs, and each had lost 56 to 73% of its time. No other node was named.
The limit was then the hubs that had three workers, whose threads reached 98%. A claim's round trip took 105 ms, and the slots were busy for 70% of the time.
