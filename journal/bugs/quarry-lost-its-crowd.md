# The crowd of `kill-holder` was not attached

**Found by** [an independent check](../promises-after-the-fixes.md): the hot body began 16 times under five kills, and 13 of 70,000 callers had asked before its value was made.

**Cause.** The hot call was a first answer that asks whether a file exists, to learn that it is released. It may do that only [in its turn](../calls-out-of-turn.md). All its callers are items of maps, so it was stopped at its first question,
and that sent them all away until the first had been made again in its turn. No verdict looked at either number.

**Fix.** The hot call is an ordinary function, which needs no turn. Verdict S4 fails unless 50,000 callers had asked before the value was made, and the body began at most once more than there were faults.

**What stays.** A hot first answer that reads the outside can still be begun several times by early callers. Each of those attempts stops at its first read, and only the one in its turn computes on.

**Runs.** On four cores with a load average of 60, S4 failed: 2,308 callers had attached again after the last kill, and the body began seven times, once because a live worker was given up. P4 failed there too, with reassignments of 19 s.
On an idle machine of 32 cores, one run held every verdict: 62,165 callers were attached, the body began six times under five kills, and the longest reassignment took 2.44 s.
