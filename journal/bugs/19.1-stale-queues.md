# 19.1 A shard served stale messages for two minutes

**Found by** a tester, which was a model, on separate machines at 6d27e7b0. This is the servers' part of the collapse under three runs.

**How it showed.** After three runs were cancelled, one shard went through their claims and commits for 127 s. Accepted calls waited, `health` said healthy, and `status` kept showing the shard's last figures.

**Cause.** A shard's input had no limit, and losses and releases cost in proportion to all its keys. Nothing looked for accepted calls that stood still. [The design entry](../bounded-queues.md) has the details.

**Fix.** A shard that is behind stops its hubs, a closed link's line is dropped, and a lost link's keys are found in slices. `health` names a shard that has saved or reported nothing, and says so when every slot is idle beside dealt calls.
While the slots are busy, dealt calls raise a run's limit only up to ten seconds' worth, and a client hears when its limit falls.

**Cost.** One slow shard now delays a hub's bulk for the others too. The new message needs level 2, so hubs are not stopped before `finalize`.

**Tests.** `TrunkTest`, `IntakeTest`, `UnansweredClaimsTest`, `FloodScenarioTest`, `StandstillScenarioTest` and `AdmissionLimitsTest`.

**A changed test.** `AdmissionLimitsTest.aLoneRunMeetsOnlyItsOwnLimit` had a lone run get 150 s of work accepted beside busy slots, which is the bug. It now asks the same just under the run's new limit, and at the old size with idle slots.
