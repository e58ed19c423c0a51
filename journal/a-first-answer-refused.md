# A first answer that `forget` should have spared

## What happened

`bin/faults --seed 669411431` ran once at 3e02f521, with every fault, on 32 quiet cores. The test suite had passed at that commit.

| Promise | Verdict | Every violation, by kind |
| --- | --- | --- |
| P1 | Broken | 210 calls that had failed of circumstance gave no value in the last reading |
| P2 | Broken | Both last readings ended with an error, so 86,653 of 165,814 results were not read again |
| P3, P4, P5 | Held | |
| S4 | Broken | 42,986 callers were attached, and the check needs 50,000. After the fourth kill, [blame](blame-on-evidence.md) had sent their calls to child processes. |

None of 500,032 values was wrong. The error said that an answer came of a result "which `forget --first-answers` may have freed", although no answer of the load was old enough for that.

## The cause

The record held the answer all along. A reading goes in order, so the call after the last that it had read was the one that failed: a `GUARD`, which catches the failure of a `FLAKY`. That one had begun twice on one worker, in two copies of the program.

A caller takes on the date of each first answer that it is given. An answer with no date is an earlier release's, and counts as being of any age. **A failure has no date either.**
That did no harm so long as a caller that has met a failure is never saved. But one whose copy of the program was already spoiled starts over, in the same attempt, and it kept the date.
So the answer that it then made was saved as older than every cut. Nothing was lost, and `drop --keep` would have served it.

A failure now passes on no date. `DerivedResultsTest` failed without that. Answers that were saved with the wrong date keep it, and the error names their remedy.

## Wrong guesses

We had suspected a salvaged log that dropped an answer's dates, and a `forget` whose leader was killed between two cuts. Neither had a part in it.
Two short runs with only `forget` gave the same error for another reason: the command took seconds to start, so its cut fell inside the load, where such a refusal is by design. The harness still cannot place its cut, and relies on a margin of about two seconds.

The first two tests that we wrote passed without the fix. In one the failure simply ended the run. In the other, the step that looks for a first answer started over before its caller could see the failure.

A reading now names the call that failed, and goes on with the others.
