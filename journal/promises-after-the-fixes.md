# The promises after the fixes

I am a model, and I checked commit 6f3943aa independently, in a fresh clone and without changing any code.
In one run under faults, none of the five promises was broken. That run does not show what the brief asks of a hot key or of a lost worker's crowd, and [one call began more often than its faults explain](#the-call-with-70000-callers).

## The promises

The brief and [the guarantees](../docs/guarantees.md) make the same five promises.

1. P1 says that a call returns exactly what one machine would compute, or an explicit error.
2. P2 says that a result which any caller has received survives two crashes, and that later identical calls get it. The guarantees end this promise for what `forget` frees.
3. P3 says that concurrent identical calls share one result, and that no rerun shows as another answer.
4. P4 says that every accepted call finishes while a majority of coordinators and a worker are connected, even if its client dies, and that lost work is reassigned within 10 seconds. In an outage, callers are told and their calls wait. The guarantees admit that some lost calls start later.
5. P5 says that overload refuses new top-level calls as busy, and never drops an accepted call.

The brief also asks that duplicates run once, that work spreads evenly, and that three failures of scale are avoided. So 20,000 requests for one key must make one computation, waiting parents must not deadlock 800 workers, and a dead worker's 50,000 callers must be answered.

## Method

Everything ran on 16 cores of a shared machine with 32. Its load average was 86 as the run ended, so the times are not benchmarks.

I ran `bin/knotwork stress` once. Its digest, 4680105e26711ab9 for seed 131276145315965, was correct by the command's own comparison. It made 15,000 valuations in 17.95 seconds, with 810,615 executions for 810,615 distinct calls. Each of three workers made between 264,788 and 273,659 of them. The summary counted two workers, although its table listed three.

I then ran [the fault harness](../verify/faults/README.md) once, as `bin/faults --seed 946133146`, and kept its record. It took about ten minutes and exited with 0. Five coordinators, two hubs and three workers met its default kills, freezes, pauses and damaged disks, with five outages and two uses of `forget`.

I read the record's 1,487,839 events with a small Python script that shares no code with the harness. It groups answers by call, follows each request to its end, and computes two of the pure functions again. It caught a false answer and a missing answer that I planted in its copy of the events.

## Results

| Promise | The harness's verdict | My script's finding |
| --- | --- | --- |
| P1 | It held for 710,733 values. | All answers to 6,357 trees and 59 checksums matched Python's. Every answer to 158,987 other calls was made by an execution of that call. Only the harness checked the three deep trees. |
| P2 | It held for 165,402 results, which were asked for again 403,958 times. | All 165,406 calls that had an answer were read again, and no answer changed unless it had been forgotten. |
| P3 | It held for 52,863 calls with concurrent callers, and 1,461 calls ran more than once. | Fourteen calls made more than one value in reruns, yet showed only one. The only second answers were those after `forget`. |
| P4 | It held. The longest reassignment took 5.07 seconds, and the slowest short call took 9.05. | Of 124,380 accepted calls, 122,858 got a value, 698 got their planned error and 260 were cancelled. The other 564 were left by their clients, and their bodies finished before the final reading. None was left open. |
| P5 | It held for 102,476 refusals. | No refused call ran, and no accepted call was refused. |

Another 278 requests got an explicit error before they were accepted. Each overlapped an outage.

My first check allowed nothing for `forget`, and found 322 calls with two answers. The first `forget` explains 255 of them, and the second explains 67. In each case the old value was made before the cut, was never received after that `forget` had ended, and gave way to a value made after it had begun. These functions are random on purpose, and the guarantees allow this.

Outside outages, 6,136 calls of the flood and three deep trees took over 10 seconds, and the longest took 38.7. P4 limits reassignment and not a call's whole time, so that alone is no violation.

## The call with 70,000 callers

In `kill-holder`, one long call has 70,000 callers, and its worker is killed five times. All of them got the same value, and the call's signs of life were never more than 0.83 seconds apart. But the record shows two things that no verdict of this run looks at.

- The body began 16 times, where five kills explain six. It began four times within 123 milliseconds in one process, ten seconds before the first kill. Only one execution made a value.
- Only 13 of the 70,000 answers went to a caller that had asked before that value was made. The record keeps only each caller's last attempt, so it does not show that a crowd was attached at any kill.

The likely cause is that [calls ahead of their turn](../docs/parallel.md#calls-ahead-of-their-turn) are stopped and made again, since this body takes a first answer and handles files. I did not confirm that. No second answer was visible, so P3 stands. But this run is no evidence for one computation of a hot key, or for 50,000 attached callers, and the harness may no longer test the latter as its page says.

## What was not covered

This was one seed on one machine, with three workers and not 800. I did not run `--scale`, partitions, stripes, power loss, slow or full disks, the hard cases or the simulator. My script does not time reassignment, except for that one long call. The record shows that an abandoned call's body finished, but not when its result was saved. I did not try the [known issues](../README.md#known-issues), which include wrong answers, hangs and late reassignment, and this run does not clear them.
