# Finishing calls between one loss and the next

This follows [silent peers](silent-peers.md) and [child processes](child-processes.md), and takes up the [misses of P4](checking-the-rebuild.md#what-is-still-missed) that they left.

## The problem

On an overloaded machine, cuts that reached five victims 2.5 s apart held short calls for up to 13.4 s. On eight cores of their own the same cuts held them for 6.7 s, which
hid the cause. Counting answers in each half second showed it: a recovery took about as long as the gap to the next cut, so a little load closed every gap.

| Loss | Wait before | Why |
| --- | --- | --- |
| The first worker or hub | 4 s, and 1 s more for a hub | It might only have paused. |
| A leader | 1.8 s, and then 1 s for a shard or 0.5 s for control | The new leader waited to hear from every hub, and one of them had been in the old leader's process. |
| Whatever came after an election | 4 s again | The new leader might have heard no alarm. |
| A worker's or client's hub | 1.3 s for each dead address that it tried next, and 3 s for a frozen one | It tried them in turn, in full. |
| Two of three workers | A child process | Two silences made a suspect. A lambda counts one when it is merely dealt again. |

No design bounds a series that is dense enough. The aim was to make each step much shorter than before, without taking a pause for a loss.

## The options

| Option | Verdict |
| --- | --- |
| A shorter silence for all | It reruns calls after a pause of 3 s, or on a starved machine. |
| **Ask TCP whether the machine answers** | Chosen. The kernel acknowledges packets for a process that is stopped or starved. If it has been retransmitting, and nothing has come for 2 s, the link closes. |
| **End a new leader's wait once only quiet hubs are missing** | Chosen, for control too, which had a fixed wait. The election has sat out that silence already. |
| **Tell a shard's new leader of a recent loss** | Chosen |
| **After a loss, give each address 0.2 s to answer a packet and 0.8 s to say a word** | Chosen. One that is skipped gets its full time in the next round. |
| Dial several hubs at once | It gains little more, and every endpoint would have to cope with two open links. Not built. |
| Shorter election timeouts after a loss | It would gain 0.7 s a leader, but depose leaders on busy machines. Not built. |
| Steer the lead away from the next victim | Nobody knows who that is, and its own shard needs an election at the same moment anyway. |

The price of asking TCP is that a network outage of 1.5 to 3 s now counts as a loss and reruns some calls, where the link used to outlast it. It needs epoll, so a client in a plain JVM
cannot tell, but that leaves a quiet hub after 1.5 s anyway. A proxy that acknowledges for a dead machine gives the old 4 s.
A hub that finds itself cut off must now send its workers on at 2 s, since the shards keep their claims only until 3 s.

## Results for series

`bin/simulate cut-series` and `frozen-series` have the same five victims. The figure is each seed's slowest call, from the call to its answer, over 100 seeds.
The old build's rows leave out the 3 and 4 seeds that took over 7 s from acceptance to disk, the worst of which took 10.3 and 9.5 s.

| Build | Cut: median | Worst | Frozen: median | Worst |
| --- | --- | --- | --- | --- |
| Before, e2565952 | 6.0 s | 7.0 s | 6.0 s | 9.5 s |
| All but asking TCP | 2.5 s | 4.7 s | 2.5 s | 5.0 s |
| All but skipping addresses | 2.5 s | 5.3 s | 2.5 s | 9.5 s |
| **All, 717d3fee** | 2.5 s | 4.3 s | 2.5 s | 5.0 s |

We had expected TCP to matter most. Here most of the gain is in the remaining changes, which we did not measure apart. With twelve workers the median fell only from 5.0 to 4.0 s, and the worst seed took 7.1 s, since calls still pass from victim to victim.

On real processes the figure is the slowest short call that ended during each cut. The overloaded runs had four cores each, shared with six busy loops, and ran side by side.
Their scripts fell behind the load, so they have times but no verdict. The new build did not yet skip frozen addresses.

| `partitions` | Before | After |
| --- | --- | --- |
| Three workers on eight cores: `spread-up`, `-site`, `-down` | 6.3, 4.2, 6.7 s | 4.7, 3.4, 2.2 s |
| Twelve workers on eight cores | 5.4, 6.5, 4.0 s | 5.0, 4.8, 3.3 s |
| Overloaded: `spread-up`, three times | 12.3, 12.6, 10.1 s | 15.0, 4.6, 7.5 s |
| Overloaded: `spread-site`, twice | 5.7, 9.1 s | 7.1, 3.3 s |
| Overloaded: `spread-down` | 16.3 s | 5.5 s |

The call of 15.0 s was accepted 10 s before the first cut, while the workers were still loading the program. R1 held through 16 pauses, for 26,626 calls.

## Child processes

With three workers, one kill used to make suspects of all its calls. The rule was that a call which kills workers must leave half of them. It may now take two of three, since a worker
comes back from any crash but `SIGKILL`. A worker that is unreachable counts against its calls as in a large cluster, where it takes four losses.
With two workers the first loss must still lead to a child, so each keeps one spare from the moment that it joins.

That was not enough. A run with three halting calls then broke P4, at 11.8 s. The spares had started, but the shared child loaded the program, and crashed, and only then did the solo child begin to load it.

| Option | Verdict |
| --- | --- |
| Every spare loads every program | It triples the cost of loading for every run, and most runs never need it. |
| **The next spare loads the functions that are running, once there is trouble** | Chosen. Trouble is a call sent to a child, a restart after a crash, or a fleet that has just fallen to two. The other spare follows when that has passed. |

With the same seed, the slowest calls beside the three halting calls went from 11.8, 3.2 and 10.9 s to 5.7, 2.3 and 8.3 s. The rest of the machine was at a load of 50 to 70 in both runs, and slowed the first more.

## Clearing sound calls sooner

At f59f2e49, `bin/faults --seed 874228 --faults halting-call,kill-all,kill-worker,freeze-chain,pause-hub` made a halting call 4 s into a new cluster's first run, and one sound call of 7,362 took 12.9 s.
No spare was ready. The shared child crashed after 4.6 s and the solo one after 4.7 s more, and the call had by then been sent to a third, which was still loading.

Three changes followed. The shared child's crash now clears every function that was on none of its slots. The solo child's crash also takes attempts back from a third child that has not yet answered anything.
And a cleared call is no longer lent, since its count would send it to a new child on any other worker.

| Build, on eight cores of a machine with a load of 80 to 160 | Slowest short call | The first child reached the halting call after |
| --- | --- | --- |
| The first two changes | 12.6 s, in a new child of a restarted worker | 4.5 s |
| All three, with a crashing call held to one of three workers again | 11.4 s | 8.9 s |
| **All three** | 6.8 s | 2.3 s |

These are single runs, and the last column shows that the machine differed more than the builds. So they prove no gain. We kept two of three, because kills are far more common than halting calls.

## Calls that are lost with the control leader

At 98822a44 the independent check broke P4 in `hard-cases lost`, with cores to spare. A worker was killed together with its hub and the control leader, and its eight running calls of 1.5 s began again after 6.4 to 10.9 s.
The new leader did not know that they were lost, and dealt every unanswered call in order as new work. One worker asked for the first 50 or so, and ran them eight at a time while three others started 170 newer calls.
Why it asked for so many was not proven. A new window assumes steps of 1 ms, and calls that are running elsewhere look free.

| Option | Verdict |
| --- | --- |
| Cap what a worker holds at a second of work | It needs the estimate that was wrong. |
| Hubs list their calls to the new leader, or the log records how far dealing has got | Exact, but a new message of up to 500,000 tickets, or a new record. Not built. |
| Treat every unanswered call as lost | A later, real loss would queue behind all of them. |
| **Treat the oldest four for each slot as lost** | Chosen. Lost calls are spread by slots and go first, so these all begin within four calls' lengths. |

It is a bound on the common case only. A lost call that is not among those oldest waits its turn, and with calls of several seconds four lengths exceed P4's 10 s.

That did not cure it. Three more runs of the check gave 9.9 s, 6.7 s and, after [a worker took about 170 calls](last-check-on-one-machine.md#workers-hold-too-many-long-calls), at least 26 s. Two changes to the window followed.
A call that a new leader deals a second time no longer counts as a free step. And until its first call has ended, a worker keeps only one waiting task for each slot: a trace showed each restarted worker with 40 tasks waiting behind 40 calls.

| `hard-cases lost`, worst wait in each run | Seconds |
| --- | --- |
| With the first change | 12.0 and 6.1, and with tracing 6.4 and 7.4 |
| With both | 5.6 and 7.5 |

The check had failed about every second time, so two passes prove little. The traces showed no window over 40, but we have none from a run that failed, and the 170 is not explained.
A new worker still claims five calls for each slot before it knows their length. The figures for speed were all taken before these two changes.

## One run's lost work held up every other run

At e27a830b, `spread-up` cut off two of three workers while they held a flood's open parents. The last worker then ran 1,353 of the flood's calls of 40 ms, and for 14 s nothing else, since a slot always preferred a run with lost work.
The same cut had cost 2.2 s when the flood was in another phase.

Taking turns step by step would put each lost call behind another run's long one, even after a small loss. So lost work keeps its priority on a slot for 2 s, which covers an ordinary loss, and the runs then share equally until none has any.
Within a run it still goes first.

## What is left

- **A halting call in a cluster's first seconds can still break P4 on starved cores.** A child must load the program, while restarted workers and their spares start beside it.
  Holding calls back from a child until it has loaded their function is untried.
- `hubs-from-leader` took 8.3 s, where earlier builds took 5.8 to 8.1 s. Most calls went on at 5 s, when the hubs send their workers away. We infer that one worker was referred straight back,
  since a hub reports that it is stranded only once a second, and then had to stay for 3 s.
- In 20 seeds of the simulator's `spread`, every call was saved within 5.9 s of its acceptance, but one took 11.6 s from the call to its answer. The worst of 308 had been 10.9 s. It was not traced.
- A new worker takes calls before it has loaded their program. The 8.3 s above came eight seconds after a restart of every node, and the two workers that the call crashed then took 3.5 s each to load it again.
  With twelve workers on eight cores, a run's first calls take 6 to 8 s with no fault at all, which is now the slowest thing in those runs.
- In one `spread-up` with two stripes, calls waited 7.8 s. Answers came 1.9 s after the last election, and we did not find out why. The machine's disk was shared with a load of 100.
