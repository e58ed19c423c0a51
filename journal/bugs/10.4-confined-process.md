# A process that was confined after its start never counted as starved

**Found by** the fault harness, as [a starved control leader that kept its lead](starved-control-leader-stays.md).

**Cause.** A process named its cores once. One that was moved later still seemed to share its peers' cores, so it had nobody to be compared with.

**Fix.** Each window of the pulse reads them, which is four small files every 400 ms. `MovedProcessTest` shows it, and was not run without the fix.

**Open.** That is one cause of two. A starved leader must still judge itself and hand over, which took seconds for each step in [an earlier trial](../deposing-starved-leaders.md). `bin/faults --seed 669411431` has not been run again. A [worker's children](half-a-core-set-aside.md) still count as strangers.
