# A crowd took half a minute to gather behind one call

**Found by** [the fault harness](../promises-after-the-redesigns.md#s4-failed): after a kill, callers attached again at 2,700 a second, so verdict S4 saw 39,313 of 70,000.

**Cause.** A run's window starts at five steps for each slot, and grows as calls end. No call ends while a crowd gathers. Another run's calls of 20 ms filled the slots, so the crowd ran its 20 short steps and then waited for a slot again.
The new scenario `crowd-amid-work` showed the same rate on ideal cores, so load on the machine was not the cause.

**Fix.** The window also grows with the requests that have joined a call since one last ended. A parent cannot move once it waits, so growing quickly spreads a small crowd unevenly, which `gate` measures. All times are simulated medians of two or three seeds.

| One more step for | 70,000 callers attach in | `gate` uses |
| --- | --- | --- |
| None | 30.6 s | 94% of the slots' time |
| Every 16 that have joined, with wider bursts of claims too | 2.9 s | 85% |
| Every 16 | 2.6 s | 82% |
| Every 64 | 6.6 s | 91% |
| **Every 32 beyond 256 for each slot** | 5.4 s | 93% |

**Not confirmed on real processes.** On four full cores, `kill-holder` had 20,957 callers attached before the fix and 23,171 after it, and P4 was late in both runs.
A small program whose callers were themselves first answers had only about 1,250 calls under way at a time, and we did not find out why.
With ordinary callers and only the quick compiler, 50,000 had attached after 12.1 s on those cores. That program was not run before the fix.

**Test.** `ScaleTest.aCrowdGathersWithinTheTimeOfAReassignmentWhileAnotherRunFillsTheSlots`.
