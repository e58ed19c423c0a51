# A wider load, and one for 800 workers

## The problem

The harness's load had no cancellations, cycles, failures of circumstance or `forget`, so those were tested only without faults. It
was also sized for 12 slots. On 800, four probes would seldom be on a lost worker, and one client's flood would be refused nothing.

## What we chose

**Recorded calls stay few, and pure calls fill the fleet.** Every impure call writes several lines. Trees twelve deep write none on
the workers, and only their roots are compared with plain Java. The callers in a crowd return what they saw, and the client writes it down.
With 800 slots, 200 s made 74 MB, or 15.5 MB gzipped.

**The crowd's call prints where it runs.** Workers' files are out of the client's reach during a run, so it reads the run's log, and
takes the number of callers from the run's table. The call also writes a line four times a second, so the time to its rerun needs
no note of when the kill came.

**`forget` is judged by the cut that it prints.** At first we asked for a cut 12 s before the load and expected nothing of the load's
to go. At a machine load of 160 the command took 17 s to start, the cut fell 5 s into the load, and 1,861 results changed, all made
before it. The fault was the harness's. A result is now excused only if it was made before the printed cut, and only from the moment the command began.

Changes of code are left out. They need a second bundle, and no fault bears on how an identity is computed.

## Rehearsals

Forty worker processes of 20 slots, four hubs and five coordinators, on 12 cores shared with other work, at a machine load near 100.

| Run | P4's longest wait | Refused | Attached at the kill | Rerun after |
| --- | --- | --- | --- | --- |
| Nodes limited to the first-tier compiler; 1,024 flooders; 60,000 callers | **10.66 s, broken** | None | 50,828 | 0.39 s |
| Default compilers; 6,400 flooders; 70,000 callers | 6.59 s | 12,124 | 68,662 | 0.49 s |

In the first, six calls on one worker were answered 10 s after they had ended, over a minute after the only fault. Acceptance took 1 to 2 s on average
while the crowd waited, and 0.15 s once it and the flood had gone. We suspected the control leader's search among 60,000 stalled waits. In the second run its
thread used 0.5 s of CPU in 15 s of that phase, so we put the delay down to starved nodes, but did not prove it. Watch for it on separate machines.

Callers that were on the killed worker ask again afterwards, and do not count as attached. That cost 9,172 in the first run, so the crowd is now larger.

## Partitions under the wider load

P4 broke once in the 15 cuts: with every worker cut from the separate hubs, one call stood still for 12.74 s. The workers had moved after 4 s,
but their calls were now suspects, and went to a child process. That was up 1.2 s later, and started the call 7.5 s after that. A child
joins as a new worker, so we think that it was referred to the hubs that its parent had just found dead.

A child now starts at its worker's own hub. At 6ffadd1 the same cut cost 4.2 s, in one run at a machine load near 30.

## On 132 machines

This was at 6ffadd1, with 122 workers of 7 slots. All checks held but P4. The delay that we had suspected beside the crowd did not come: while 70,000 callers
waited and no other fault was on, acceptance took 0.2 s at most.

P4 broke in a way that `--drives` had not shown. A shard leader's disk was held to 20 operations a second. Over 9 s the slowest answers went from 1 s to 7 s, and then
27 calls stood still for up to 10.7 s and were answered together. The leader never gave up, since its test for a hung disk started over at each sync of the Raft log. We suspect a
checkpoint, which syncs several files on the thread that applies entries, but did not prove it. [Slow disks](slow-disks.md) has the fix, with which the same fault cost 2.5 to 3.2 s.

## A busy machine

Seven runs before 6ffadd1, at a machine load of 40 to 130, held all five promises with waits of 6.6 to 9.2 s. These cases came closest:

| Case | At 6ffadd1, at a load of 15 to 36 | Worst on the busy machine |
| --- | --- | --- |
| Every separate hub loses one shard's leader | 7.4 s | 9.3 s |
| A leader's disk hangs | 7.3 s | 9.2 s |
| Every worker is cut from all separate hubs | 4.2 s | 12.7 s, as above |
| A worker is killed | 2.8 s | 8.3 s |

At d172de3, at a load of 55 to 80, the first case took 9.7 s, the third 9.0 s and the last 6.6 s. We put that down to the load, and repeated only the two cuts at dd86cbe to confirm it. **That run broke P4**:

| Cores | Machine load | Hubs lose a shard's leader | Workers lose the hubs |
| --- | --- | --- | --- |
| 8 | 9 at the start, 35 at the end | 7.8 s | **12.7 s** |
| 8 | About 55 at the end | 7.4 s | 9.5 s |
| 16, beside the run above | The same | 8.2 s | 6.3 s |

We had deleted the first run's logs, so the other two were made to find the cause. In the second, a worker started a child process 4.4 s after the cut. The child was up 2.1 s later,
and began its first call 3.2 s after that. So the 4.2 s that this cut once cost was a good case, and the machine's load is not the whole cause. The cut also came sooner here, at 31 s and not 338 s, when the JVMs were less warm.

## One cut, counted twice

Why did one cut start a child at all? The hub gave up its first worker, passed that one's calls to the second, and gave up the second 5 ms later. Two half suspicions made a whole.
But a call cannot have silenced a worker that was silent before it arrived, so a silent loss within 3 s of another at the same hub now counts for nothing (839285a).

The two cuts then held P4 twice on 8 cores, at a load of 55 to 69. The longest waits, 7.7 and 8.7 s, both came from the other cut. `bin/faults` held with 5.4 s, and 300 simulated seeds passed.
But the fix is partial. One of the two runs still started two children, probably because each of the two hubs counted its own first loss. The better rule would blame a worker only for
calls that it was given before it fell silent. The present one also makes later losses' claims wait a second more, and never blames a stream of silences under 3 s apart.
The whole set of partitions, the drives and the large cluster have not been run with this change.

## A second loss, which the check passed

With 12 one-slot workers on 6 cores, one kill made all 11 survivors start a child process, and a probe stood still for 22.3 s. Once a first loss started
no child, the same load and kill cost 1.0 s. That only moved the storm to the second loss, so we tried two kills, 26 s apart:

| Second victim | Cores | Children started | The crowd's call ran again after |
| --- | --- | --- | --- |
| Another worker | 6 | None | It was not lost again. |
| The crowd's new holder | 6 | 9 | **13.1 s** |
| The crowd's new holder | 26 | 8 | 2.4 s |

**The harness said that the second of these held.** No probe was among the suspects, and S3 timed only the first loss. We saw the gap in the record. S3 now times every loss.

## On 1,000 machines

[Guarantees](fault-runs.md#on-separate-machines) has the figures. At 813c933 P4 broke in the partition, which had cost 4.6 s on 207 machines. The logs show that this one did not come at once:

| Seconds into the load | What happened |
| --- | --- |
| 100 to 109 | The workers of two hubs fell silent to them, in waves. |
| 101.8 | A probe was accepted. |
| 108 to 110 | Those hubs and two coordinators fell silent to the rest. |
| 112.3 | The control leader gave up the first hub. The probe started at that moment, after 10.4 s. |
| 113.5 | It gave up the second, and three calls were answered after 11.0 s. |
| 117.5 | A call was answered after 17.4 s, though its result had been saved at 100.2. |
| About 118 | The partition ended. |

We first blamed the wait on a child process. That was wrong: the record has the probe starting in an ordinary worker,
which had been running calls since the load began. We now think that each hub dealt a lost worker's calls to its other workers, which were cut off too, at 4 s each time.
That is not proved, since deals are not logged, and the call of 17.4 s left no trace of where it waited. We left the verdict as it is: a real network can also fail by degrees.

The check reported one call where eight short ones had waited, since it times only probes. This partition and the one-way cut after it also made 196 workers start a child process, and 19 on 207 machines.

### The change, and a repeat that did not test it

In d2260ae we made `Market.spread` pass over a child that had been silent for 0.75 s, if another could take the call. We repeated the run once, with the same machines, seed and load.
There was machine time for only 262 s, so the slow control leader and the power loss everywhere were left out. All eight checks held, and the partition cost 5.1 s.

That looked like a cure, until we read the hubs' logs:

| | First run | Repeat |
| --- | --- | --- |
| From the first worker that a hub gave up to the last | 9 s | 1.0 s |
| Workers that the two cut hubs gave up | 72 and 70 | 70 and 6 |
| Longest short call, from acceptance to answer | 17.4 s | 5.6 s |

This time the same partition came almost at once. The old code had passed one on 207 machines in 4.6 s, so the repeat is no evidence for the change.

### A partition that spreads, in the simulator

We therefore played the first partition in a throwaway scenario, with 320 one-slot workers and four hubs. Each worker loses two of the hubs at a random moment within 10 s,
and those hubs lose everything in the last 2 s. For 20 s one run submits 100 calls of 300 ms a second, beside trees that keep the workers busy. We timed each call from its submission until it was saved.

| `Market`, over 50 seeds and 100,000 calls | Calls over 7 s | Over 10 s | Seeds with such a call | Longest |
| --- | --- | --- | --- | --- |
| Before the change | 246 | 15 | 12 | 13.8 s |
| With it | 214 | 11 | 9 | 13.0 s |
| Passing over a silent child whenever any other has been heard from | 380 | 14 | 10 | 14.2 s |

The third row tries the obvious next step. `deal` makes three passes, and each asked only whether its own takers were all silent. So a silent child still got the call if it was the only idle one,
or once the others had what they wanted. `dealEach`, which serves a backlog, did not ask at all. On a bare `Market` we saw all three happen.

So the miss reproduces, and it remains. The change's gain is too small to tell from chance, and the stricter rule gained nothing. A likely reason is that the next victim
is often still sound when it gets the call, which no rule about silence can foresee. On idle workers, over 10 seeds, no call took over 8.4 s with or without the change.

**We removed the rule** in a4d5f1f. [Silent peers](silent-peers.md) has what worked.

## Making the misses repeatable

Each miss had come from a run that no script repeated. `knotwork-faults/hard-cases` now plays all three, and P4 times every short call from acceptance to answer.
We weighed a clock that restarts at each loss, as the promise's does. But a call that is dealt and never started leaves no trace, so the record cannot say when it was lost.
The plain clock is stricter than the promise, and it is what a caller feels. It raised no false alarm at c18a9bd: the slowest of 86,432 short calls in `bin/faults` took 7.7 s, and of 133,361 with `--drives` 4.5 s.

The runs were on a 32-core machine that was shared with other work. Each figure is P4's longest wait.

| Case | c18a9bd | 618f7f7, which deals round quiet peers |
| --- | --- | --- |
| `spread` | **15.2 s**, and 55 of 80,282 short calls over 10 s | **11.3 s**, and 3 of 77,694 |
| `holder` | **10.6 s** and 9.6 s | 2.9 s |
| `hubs` | 8.7 s and 7.4 s, and 7.6 s on 4 cores | 5.2 s, on 7 cores |

- **The old check would have passed `spread` at c18a9bd.** No probe stood still for over 9.8 s.
- **`holder` needs the full load.** With 22,000 callers and no deep trees, nine workers started a child, and the longest wait was still only 3.1 s. With quicker children alone (22ce1c0), the full load gave 3.8 s.
- **`hubs` shows the cause of the third miss, but not the miss.** One cut starts child processes, but they are up in time. Even dd86cbe, on 4 cores, started three and held with 8.9 s.
- **The three late calls at 618f7f7 each met several losses.** One began on a worker as that was cut off, and the worker's hub went 3.3 s later, before it had given the worker up. New leaders came 7.8 s after the call began.
  Other clients were answered at once, but this one's only 3.2 s later, which fits its having lost its own hub last. The other two were trees six deep, answered 0.2 s after the last election.

The 18 cuts of `partitions`, on three workers and 8 cores at 6222ada, **broke P4** for 3 of 184,614 short calls: 12.1 s in `spread-down`, and 12.0 s twice in `spread-site`. No probe stood still for over 7.2 s.
Of the cuts that come at once, `two-coordinators` cost most, with 9.0 s, in which one worker started almost nothing. We suspect that it was sent from one of the two to the other.
Three more such cuts cost at most 3.2 s, and three at c18a9bd at most 6.9 s.

`power-in-catch-up` ended a run in which it came first (`--drives --seed 473710`). It saved 51 MB for each shard, and a checkpoint comes at 64 MB, so we think that the wiped coordinator caught up from the log and had nothing to copy.
It now saves until the logs are trimmed, and that seed holds.

## After acting on silences

[Silent peers](silent-peers.md) has the changes. Each figure is P4's longest wait, from one run with a new seed, and a bold one broke P4. P1, P2, P3 and P5 held in every run of the last two columns.

| Run | Before | d2bc163, with the alarm | c6d3073, where a wary worker leaves a quiet hub |
| --- | --- | --- | --- |
| `bin/faults` | 7.7 s | 4.2 s, seed 705277 | **16.1 s** in `halting-call`, which is new. Otherwise 5.3 s. |
| `bin/faults --drives` | 4.5 s | 5.0 s, seed 657431 | 6.1 s, and **17 s with no leader** |
| `partitions`, the cuts that come at once | 9.7 s at d172de3, for probes alone | 9.0 s | 8.1 s |
| `partitions`, the cuts that spread | **12.1 s** at 6222ada | **14.0 s**, for 2 calls | **11.9 s**, for 2 |
| `hard-cases spread` | **15.2 s**, for 55 | 6.2 s | 7.3 s |
| `hard-cases holder` | **10.6 s** | 5.3 s | 6.2 s |
| `hard-cases hubs` | 8.7 s | 6.4 s | 6.5 s |
| `bin/simulate spread`, seeds over 10 s of 308 | 60, up to 13.6 s | 3, up to 10.4 s | None, up to 9.5 s |

"Before" is c18a9bd for real processes, unless it says otherwise. At 60bde3f, before the alarm, `hard-cases spread` held with 8.75 s, and `partitions` broke P4 in `spread-up` with 11.1 s. Six cuts at d2bc163 held with 6.5 s.

- **Twelve workers now ride out a series, and three may not.** In the 14.0 s, two workers were cut off, and the last lost its hub at 5 s. It worked for an instant at 10 s, probably on the coordinator that was cut then.
- **`two-coordinators` cost 9.0 s a second time**, with one worker idle for 8 s. With no separate hubs it cost 8.2 s, and three more cuts under 1 s. That led to 6b574c5. The one cut since cost 0.7 s, but may have found no worker on those two.
- **Pauses.** The product now acts at 1.5 s, so we added R1, which counts executions. Sixteen pauses at each commit ran none of 34,497 and 28,508 calls twice. Pausing coordinators that had workers ran 111 of 16,058 twice, so the promise now names separate hubs.
- **A halting call** ended in its error after 13 to 15 s on 3, 4 and 8 workers at d2bc163. It began 3, 4 and 5 times, every worker came back, and sound calls took at most 7.0, 4.7 and 7.1 s.
  At c6d3073 one sound call followed it into both children. A child's JVM was up in about a second, but its first call began 3 to 5 s later.
- **The leaderless 17 s** came in `crawl-minimum`, and took ten terms. The crawling coordinator led control in place of the preferred one, and lost the lead 2 s into the fault without a warning in its log.
  `Leadership.yieldToPreferred` logs nothing and counts its own disk as quick, which fits. That code did not change with the rest. [It has been fixed since](slow-disks.md#handing-the-lead-back).
