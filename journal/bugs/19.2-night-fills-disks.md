# 19.2 A night filled the disks past the reserve

**Found by** a tester, which was a model, at 6d27e7b0 (`machines/night-fills-disks`).

**How it showed.** Ten seconds after the busy error, accepted calls had filled the disks. The control group had no leader, and `forget` was refused.

**Cause.** The reserve has a fixed size, and accepted work has none.

**Fix.** The control leader tells each shard every second how much it may save (`SaveRoom`). That falls to nothing when a majority of a stripe have only three quarters of the reserve left. Calls then pause, and `health` says why.
[The design entry](../bounded-queues.md#disk) has the options.

**Cost.** Accepted calls have a quarter of the reserve, where they had all of it. A minority's disks can still fill, and something else can still fill them all. Rations begin at level 2.

**Test.** `StandstillScenarioTest.savingPausesBeforeTheDisksAreFullAndGoesOnWithRoom`.
