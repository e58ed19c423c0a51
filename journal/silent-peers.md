# What to do before a silent link closes

## The problem

A link counted as sound until 4 s of silence closed it. On 1,000 machines a partition took 10 s to reach all its victims, and short calls
took up to 17.4 s. [That record](harness-at-scale.md) suggested that calls passed from one victim to the next, and waited out a silence at each.
Two smaller misses had one more cause: a call that was lost twice was a suspect, and its child process took 5 to 13 s to start on full cores.

Our first remedy had only skipped silent workers in the market, and did nothing measurable. We then concluded that the next victim is usually still sound when it gets the call.
That was half of it. Traces of single calls in `bin/simulate spread` showed four other ways to wait:

- The *claim* went to the earliest claimant, who had often been cut off for seconds.
- A hub that had lost a shard had idle workers, so it asked for more work than any other.
- Its workers stayed for 7 s, as its patience began only when the link closed.
- Each dead address cost a moving worker or client 2 s.

## The options

The scenario has 2,000 calls of 300 ms, and a partition that spreads for 10 s. A row gives each seed's slowest call, from acceptance to disk.
Rows in one table share their seeds, and build on the row above unless they begin with "or".

| Seeds 1 to 96 | Median | p90 | Seeds over 10 s |
| --- | --- | --- | --- |
| Before, `22930b0` | 8.7 s | 11.6 s | 28 |
| Give a late peer nothing, and deal a quiet one's calls again, `ce9eb19` | 6.9 s | 9.1 s | 4 |
| Give up a dead address after 1 s | 6.4 s | 8.3 s | 2 |
| A hub without a shard draws no work, `a2a0f9a` | 6.4 s | 8.1 s | 1 |

| Seeds 1 to 192 | Median | p90 | Seeds over 10 s |
| --- | --- | --- | --- |
| A hub's patience runs from the leader's last word, `0d85607` | 6.3 s | 7.9 s | 3 |
| Or also: a stranded hub keeps newcomers for 1 s, not 3, and they do not return to it | 6.3 s | 7.9 s | 4 |
| Or also: for 10 s after a silent loss, close quiet links, `2669843` | 5.5 s | 7.0 s | 1 |
| Or also: close every link after 2 s | 4.5 s | 6.1 s | 1 |

We stopped there, and were wrong to. On fresh seeds 10 of 192 were over, and on real processes 3 of 77,694 calls were, by up to 1.3 s.
Two ideas that we had dropped for showing no gain in 3 of 192 were the ones needed. `b66206b` has them all behind switches.

| Seeds from 2001 | Median | p90 | Seeds over 10 s |
| --- | --- | --- | --- |
| With the review's corrections below, `bb522f4` | 6.5 s | 9.3 s | 19 of 384 |
| A hub hands its calls back when a shard is quiet | 6.2 s | 8.8 s | 11 of 384 |
| Clients leave a quiet hub, and after a loss a quiet holder's claims go to others, `60bde3f` | 5.6 s | 7.1 s | 2 of 300 |
| Or also: workers leave a quiet hub | 4.8 s | 6.9 s | 2 of 300 |
| Or that, and a quiet holder always loses its claims | 4.1 s | 5.4 s | 0 of 300 |

At `60bde3f` each node was wary only after a loss that it had seen itself. A run on real processes then held a call for 11.1 s. By the times of the cuts, the first loss was on one hub,
and the shard knew nothing of it when the other hub went. So a hub now raises an alarm, which reaches every leader and hub.

| Seeds 3001 to 3308, on which only the last two changes were chosen | Median | p90 | Seeds over 10 s | Longest | Over 10 s from the call to its answer |
| --- | --- | --- | --- | --- | --- |
| Before, `22930b0` | 8.6 s | 10.6 s | 60 | 13.6 s | 129 |
| `60bde3f` | 5.5 s | 7.0 s | 3 | 10.9 s | 8 |
| With the alarm, `d2bc163` | 4.6 s | 6.1 s | 3 | 10.4 s | 7 |
| **And the two changes below**, `6b574c5` | 4.4 s | 6.0 s | 0 | 9.5 s | 2 |

Real processes showed two more waits at `d2bc163`. The last worker of a series sat out a silence at each of two hubs, for 14.0 s in all, so a worker that has had an alarm now leaves a quiet hub.
And two coordinators that were cut only from each other sent their workers to each other, which cost 9.0 s for one cut. A hub had always preferred the coordinators that it could not hear, which is right only in a minority.

## The choice

Always taking a quiet holder's claims is the quickest, and the simplest. But it makes any pause of 1.5 s run functions twice, and a full collection of a large heap, or seven JVMs on two cores, can take that long.
Running each call once in a sound cluster matters every night, and the last second of a rare partition does not. Workers that leave a quiet hub have the same fault in a
smaller way: one that takes over a second to find another hub loses its claims. So a first silence keeps its 4 s, and only what cannot cause a rerun happens sooner.

After a real loss, calls are being rerun anyway, and a second silence is more likely the same fault. We take the claims then, but leave the link open. Closing it
gained about as much, and would have made a pause a death.

A claim that is taken must count against its call. Otherwise a call that makes its worker thrash would be passed on every 1.5 s, before any death was counted, through the whole fleet.

## What the review found

- Emptying a hub after 3 s of silence raced the election for a frozen leader, which took up to 2.9 s on three cores. In 1 of 18 freezes every worker changed hub. A hub that
  hears a majority now waits 5 s.
- It also came before any link had closed, so every coordinator still counted as reachable, and workers were sent to the hub's own side of the cut.
- A limit of 1 s on a dial ends just before Linux repeats a lost SYN. It is 1.3 s.
- Left as it is: two pauses of 1.5 s make a client's lambda a suspect in a cluster of under six, which costs a child process. Scattered calls and moved workers can still go to a late peer.

## What remains

Nothing bounds a whole series, and even a silence of 2 s left a seed over 10 s. In several slow ones that we traced, the hubs lose a shard's leader one by one while it keeps its majority, and the election comes only when the series ends. The leader would have to give way
when its hubs go, and then dead hubs would cause elections. P4 gives 10 s for each loss, and these checks give 10 s for the whole series.

The default `partitions` run, which has three workers, broke its 10 s in a series in each of its five runs since `618f7f7`, by up to 4.3 s. With twelve workers the same cuts have held since `60bde3f`.
The logs of the last one point at child processes. Two workers fell silent 2.5 s apart, which in so small a cluster makes suspects, and the third started a child 4 s into the series. A child has its own link and
has heard no alarm, so it probably waited out a whole silence at each hub that it lost. Two remedies are untried. A hub could pass its alarm to newcomers. And silences could need more than two losses
to make a suspect, but then a call that freezes its JVM would take all three workers.
