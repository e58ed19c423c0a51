# Small calls waited for the whole line of a new leader

**Found by** reading the whole night's logs beside [the analysts' waits](../a-small-calls-path.md).

**How it showed.** Twice, after a lead had returned to a machine that was short of CPU, analysts waited for 5 to 15 s. Their calls ended as their hubs' backlogs did.

**Cause.** A hub ends what it repeats to a new leader with `Repeated`. That was not listed in `Precedence`, so it was a fence, and hurried messages behind it waited for all the bulk before it. We inferred this, and then reproduced it in the simulator.

The same reading found two more ways to lose a hurry. A hub repeated a lone claim or any commit as bulk, and a leader in its grace put a hurried claim behind those that it lets out slowly.

**Fix.** `Repeated` waits in line and is passed. It still follows all that it vouches for. A lone claim keeps a bit for its hurry, and a leader in its grace keeps hurried claims apart.
A small call still waits for that grace, or a duplicate could run twice.

**Tests.** `AnalystsTest.norDoesItWaitForTheLineOfASlowNewLeader`, `IntakeTest.norDoesTheEndOfWhatIsRepeatedToANewLeaderWhichStillComesAfterIt` and `HurryScenarioTest`.
