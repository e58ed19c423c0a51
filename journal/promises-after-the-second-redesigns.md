# The promises after the second redesigns

This entry is model-written. I checked commit 0a45c645 independently, in a fresh clone and without changing any code.
**The run failed with exit status 1, because [verdict P4 was broken](#p4-failed): one short call took 15.31 s, and the limit is 10.** I did not repeat it.
No answer was wrong or lost. S4, which failed in [the previous check](promises-after-the-redesigns.md), held.

## The promises

The brief and [the guarantees](../docs/guarantees.md) make five.

1. P1: a call returns exactly what one machine would compute, or an explicit error.
2. P2: a result that any caller has received survives two crashes, and later identical calls get it, until `forget` frees it.
3. P3: concurrent identical calls share one result, and no rerun shows as another answer.
4. P4: every accepted call finishes while a majority of coordinators and a worker are connected. Lost work is reassigned within 10 seconds. In an outage, callers are told.
5. P5: overload refuses new top-level calls as busy, and never drops an accepted one.

The brief also asks that a dead worker's 50,000 attached callers are answered, which verdict S4 checks.

## Method

I ran [the fault harness](../verify/faults/README.md) once, as `taskset -c 0-27 bin/faults --seed 669411431`, with `--dir` to keep the record. It took 13 minutes with the build, on 28 of 32 cores, at a load average of 11 to 32.
Five coordinators, two hubs and three workers met the default faults, with five outages and two uses of `forget`.

I read the record's 1,691,444 events with a Python script that shares no code with the harness. It follows each request to its end, compares all answers to each call, and computes four kinds of pure call again.
It caught a false answer, a second value, a missing answer and a refused call that ran, which I planted in its copy of the events.

## Results

| | The harness's verdict | My script's finding |
| --- | --- | --- |
| P1 | Held for 804,186 values. | All answers to 6,560 trees, 4 deep trees, 62 checksums and 63 `Ref`s matched Python's. Every answer to 187,761 other calls had been made by an execution of that call. |
| P2 | Held for 194,446 results, asked for again 463,703 times. | All 194,450 answered calls were in the final reading. The only changed answers were 361, each made before a `forget`'s cut and replaced after it began. |
| P3 | Held for 55,740 calls with concurrent callers. 1,721 calls ran more than once. | 19 calls made several values and showed only one. None showed a second, apart from `forget`. |
| P4 | **Broken** by one of 97,500 short calls. The longest reassignment took 6.69 s. | **The same late call.** Of 142,175 accepted calls, 140,371 got a value, 832 got their planned error and 312 were cancelled. The other 660 were left by their clients, and their bodies finished before the final reading. |
| P5 | Held for 109,511 refusals. | No refused call ran, and no accepted call was refused. |
| S4 | Held, with 70,000 callers and 6 starts under 5 kills. | All 70,000 had asked within 6.2 s of the last kill, and got one value. Signs of life were at most 0.87 s apart. |

Another 1,246 requests got an explicit error before acceptance, and each overlapped an outage. Clients were told of the four long outages. The fifth lasted 3.3 s.

**S4 shows less than the brief asks.** The record keeps only each caller's last attempt, and 5,068 of those came before the last kill. So it shows the crowd attached after a kill, but cannot show 50,000 attached at one.
Nor does the result compare directly with the previous check, which had 22 cores, other tests beside it and [a different hot call](review-of-the-second-redesigns.md).

## P4 failed

    DRAW:32848 was answered after 15.31 s, ending at 387.51 s

It happened in `starve-leader`, in which coordinator-1 shared one core with 15 busy loops for 16 seconds. Every other node was up.

| Second | Event |
| --- | --- |
| 371.9 | The fault begins. |
| 372.2 | The call is accepted. Its body runs once, and a parent has the value 23 ms after the acceptance. |
| 373 to 386 | Clients get 24 answers in all, apart from the flood's. They had been getting about 300 a second. |
| 385.8 | Coordinator-1 logs that it gives up the lead of control, "since this disk is slower than its followers'". |
| 386.2 | Coordinator-4 leads control. |
| 387.2 | Two clients report "The cluster cannot be reached (closed by this end)". |
| 387.5 | A client reports that the cluster is back, and the call is answered. |

So only one short call passed the limit, but **the starved coordinator kept the lead of control for 14 seconds, and clients were nearly stopped meanwhile**. In the previous check, the slowest short call under this fault took 1.70 s.
No worker was lost and the call did finish, so this breaks the harness's limit on short calls, which is stricter than P4's words. The time went in delivering a value that was already saved. I did not establish the cause.

The harness does not limit these other waits:

- Two calls of one cycle, accepted at 213.2 s, had no error 12.8 s later, when an outage began. Two coordinators were down for most of that time. The errors came 5.7 s after the heal. A short call took 9.66 s in the same spell.
- 21,448 calls of the flood and three deep trees took over 10 seconds outside an outage, and the longest took 58.5. The previous check had 10,629 and two, and 31.5.

## What was not covered

This was one seed on one machine, with three workers and not 800. I did not run `--scale`, partitions, stripes, power loss, slow or full disks, the hard cases, the simulator or the regression cases, and did not measure how evenly work spreads.
The manual's promises about functions, values, commands and security were not checked. Recorded streams have only 64 calls. The record shows that an abandoned call's body finished, but not when its result was saved.
This run does not clear the [known issues](../README.md#known-issues).
