# A loss of power, with ranges, users and submitted runs

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## The question

Killing a process keeps the page cache, so one machine cannot show that an answer waits for its syncs.
Does all that clients were told outlast the loss of every coordinator's unsynced writes at once? That now includes ranges, submitted runs' output, weights, revocations and the audit record.
Eight machines of two cores are enough to say.

## Method

Five coordinators, two workers and a client each had a virtual machine. A cut killed a machine's programs and dropped its unsynced writes, which included the coordinators' outside marks.
The client ran [`bin/faults load --users`](../verify/faults/README.md#several-users) for 170 seconds. We had rehearsed the steps on one machine, with `kill -9`.

All five coordinators lost power at about 31, 63 and 100 seconds, and were started again a few seconds later. The plan held their disks to 200 operations a second before the third cut, to widen the gap between a write and its sync.
After the load every machine lost power, so that no worker's cache could answer, and everything was read once more. The build was from before the fixes that [the other checks](promises-of-ranges-users-and-submit.md) led to.

## Results

**Nothing that a client had been told was lost or changed.** No coordinator logged damage or a rebuild.

| What | Checked |
| --- | --- |
| Random first answers | All 44,600 gave the same value in both later readings. |
| Ranges | 1,292,920 indexes came once each, in order and with plain Java's values. |
| Submitted runs | Each of 19 had one attempt, and gave the same status, output and files at every fetch. One ran through all three cuts. Another was confirmed under a second before the third, and ran after it. |
| Weights and the audit record | 423 weights and 35 revocations were confirmed. All 127 readings agreed with them, and the record ended with 458 lines. |
| Revocations | Revoked users were refused 1,666 times, and never let in. |
| A share of 75% | It was 74.0% to 75.0% in every minute. |

The harness called the ranges `UNTESTED`, and so exited with 1. It counted a change of leader by name, and the first coordinator won every election.
The logs show new terms at 36, 68 and 107 seconds. Three ranges were open at each cut, and each went on at the right index. The load now records a time with no leader, and the check counts that as a change.

A cut stopped the ranges for 6 to 8.6 seconds, with one exception. The range of the user with the smaller weight gave its consumer nothing from 16.4 to 45.5 seconds, at index 17, although that user's calls were running and their share was right.
Half of that wait came before any cut. No promise bounds it, and we did not establish its cause.

## What this does not show

It was one run, with one stripe and a store too small for a checkpoint to be likely. The disks were virtual, and never tore a block. We planted no missing sync to see whether these cuts would catch it, as we did [on one machine](power-loss.md#showing-that-it-can-fail).

## Again, on the last code

The same steps ran at 74f8c092, and **all ten verdicts held**. They covered 27,800 first answers, 1,277,651 indexes of ranges, 13 submitted runs, 292 weights and 29 revocations. A range's longest wait was 10.9 s.
