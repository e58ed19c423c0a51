# The promises after the redesigns

This entry is model-written. I checked commit ab108c9b independently, in a fresh clone and without changing any code.
In one run under faults, none of the five promises was broken. **The run still failed, with exit status 1, because [verdict S4 was broken](#s4-failed).** I did not repeat it.

## The promises

The brief and [the guarantees](../docs/guarantees.md) make the same five promises.

1. P1: a call returns exactly what one machine would compute, or an explicit error.
2. P2: a result that any caller has received survives two crashes, and later identical calls get it. The guarantees except what `forget` frees.
3. P3: concurrent identical calls share one result, and no rerun shows as another answer.
4. P4: every accepted call finishes while a majority of coordinators and a worker are connected, even if its client dies. Lost work is reassigned within 10 seconds, although the guarantees admit that some calls start later. In an outage, callers are told.
5. P5: overload refuses new top-level calls as busy, and never drops an accepted one.

The brief also asks that duplicates run once, that work spreads evenly, that 20,000 requests for one key make one computation, that waiting parents do not deadlock 800 workers, and that a dead worker's 50,000 callers are answered.

## Method

I ran [the fault harness](../verify/faults/README.md) once, as `bin/faults --seed 669411431`, on 22 cores of a machine with 32. It took 11 minutes. The regression cases below ran on the other 10 cores, and the load average was between 20 and 42 when I looked, so the times are not benchmarks.
Five coordinators, two hubs and three workers met the default faults, with five outages and two uses of `forget`.

I read the record's 1,743,436 events with a small Python script that shares no code with the harness. It groups answers by call, follows each request to its end, and computes four kinds of pure call again. It caught a false answer and a missing answer that I planted in its copy of the events.

## Results

| Promise | The harness's verdict | My script's finding |
| --- | --- | --- |
| P1 | Held for 843,054 values. | All answers to 8,229 trees, 3 deep trees, 80 checksums and 81 `Ref`s matched Python's. Every answer to 188,881 other calls had been made by an execution of that call. |
| P2 | Held for 197,270 results, asked for again 486,110 times. | All 197,274 answered calls were read again. The only changed answers were 469 of random functions, each made before a `forget`'s cut and replaced after it began. |
| P3 | Held for 66,802 calls with concurrent callers. 2,015 calls ran more than once. | 91 calls made several values and showed only one. None showed a second, apart from `forget`. |
| P4 | Held. The longest reassignment took 5.23 s, and the slowest short call 8.85 s. | Of 146,326 accepted calls, 144,607 got a value, 778 got their planned error and 309 were cancelled. The other 632 were left by their clients, and their bodies finished before the final reading. The longest of 24 gaps between starts of one probe was 5.23 s. |
| P5 | Held for 110,407 refusals. | No refused call ran, and no accepted call was refused. |
| S4 | **Broken** | The same figures, given below. |

Another 1,246 requests got an explicit error before they were accepted, and each overlapped an outage. Clients got notices or errors in all five outages.
10,629 calls of the flood and two deep trees took over 10 seconds, and the longest took 31.5. P4 does not limit a call's whole time.

**Range streams were covered.** Every second stream of the load uses `mapRange`. The record does not mark streams, so I inferred them from consecutive requests: 394 streams of about 64 calls, half of them ranges.
All were answered, except 192 calls that failed in outages before acceptance. The slowest stream outside an outage took 5.5 s.

**Limping nodes were covered.** `status` reported each of the three limping nodes as set aside.

| Fault | Short calls that overlapped it | Slowest |
| --- | --- | --- |
| `limp-worker` | 5,536 | 0.71 s |
| `limp-hub` | 3,878 | 2.22 s |
| `limp-leader` | 2,434 | 1.28 s |
| `starve-worker` | 3,096 | 6.72 s |
| `starve-leader` | 1,434 | 1.70 s |

## S4 failed

    S4 BROKEN    QUARRY:26659 had 39,313 callers attached, and began 6 times under 5 faults
        fewer than 50,000 callers were attached

In `kill-holder`, one long call has 70,000 callers, and its worker is killed five times. The body began once and then once for each kill, and its signs of life were never more than 0.65 s apart. It made one value, and all 70,000 callers got that.

The last kill came at 148.2 s, and the value was made at 160.7 s. In between, callers asked at about 2,700 a second, which was too slow to reach 50,000. The top-level call was answered at 183.4 s, after an outage from 163 to 179 s.
The record keeps only each caller's last attempt. Of those, 5,851 came before the last kill, and none before the fourth. So it does not show 50,000 callers attached at any kill, and this run is no evidence for that part of the brief.

[An earlier run](bugs/quarry-lost-its-crowd.md) on 32 idle cores had 62,165 callers attached, and one on four loaded cores had 2,308. I did not find out whether fewer cores, the cases beside it or a slower build explain this figure.

## The regression cases

These programs are kept outside the repository. Each ran once, on a new cluster.

- All 29 runnable cases of earlier faults passed, with 162 right probes and 11 permitted refusals. Eight passed by refusal alone.
- Of the 25 cases of known bugs that lose or leak data, 19 finished in the time that I had, and 18 were right.
- The other, `store/clock-jump-ends-forgetting`, failed: "expected forget to drop 200 results older than 2 s, and 200 stayed". The list of known bugs already says to ignore it, since it contradicts the rule that `forget` keeps first answers.
- I stopped four unfinished: `known-C3-first-answer-forgotten`, `known-C2-analyst-drops`, `upgrade-drops-accepted-calls` and `upgrade-over-old-install`. `lost-output-exit-0` and `data-folder-readable` never began.

## What was not covered

None of the 11 cases in which a fault or a cancel changes an answer was run.
This was one seed on one machine, with three workers and not 800. I did not run `--scale`, partitions, stripes, power loss, slow or full disks, the hard cases or the simulator, and did not measure how evenly work spreads.
The recorded ranges have only 64 calls, so no long range met a fault. The record shows that an abandoned call's body finished, but not when its result was saved. This run does not clear the [known issues](../README.md#known-issues).
