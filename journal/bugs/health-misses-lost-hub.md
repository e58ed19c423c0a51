# `health` said healthy while a hub reached no coordinator

A lead of an independent tester, which was a model.

**Cause.** A hub that cannot reach some leader says so to the control leader. One that cannot reach the control leader either just dropped out of the status, and `health` looked only at the hubs that were listed.

**Fix.** A hub that is told to stop says goodbye. The control leader lists a separate hub whose link closed without one (`LostHubs`), and `health` is degraded and names it until it is back.

**Tests.** `LostHubScenarioTest` and `HealthTest.aLostHubIsNamed`. With the new field in place and nothing filling or reading it, the tests of a dead hub and of `health` failed. The made-up network closes no silent link, so the test of a cut closes them itself.

**A second fix.** A new leader knew nothing of a lost hub, nor of one that went together with the old leader. The control log now has the names of the separate hubs that are present or missed, and a new leader misses each until it reports.
As with workers, it misses none after a restart of the whole cluster. No ages are recorded, so the two minutes start again, and nothing is written while the names stay the same.
`aNewLeaderMissesALostHubToo` and `aHubThatWentWithTheLeaderIsMissed` failed without it. The checkpoint in `ControlReplicaTest` has one entry more. A hub that is told to stop while there is no leader has nobody to say goodbye to, and is missed too.

**A third fix.** A hub was missed for only two minutes, since one that is cut off cannot be told from one whose machine is gone for good. It is now missed until it is back, or an operator names it to `knotwork drain`.
Where a supervisor restarts hubs under new names, that would leave `health` degraded for ever. So a hub that nobody expected replaces one that is missed, which is then listed for the two minutes as before.
`aDeadHubIsListedUntilItIsDrained` and `aDeadHubThatAnotherReplacesIsListedForTwoMinutes` replace `aDeadHubIsListedForTwoMinutes` and the expected failure.

**Cost.** A rolling restart that uses `health --wait` waits while a hub is missed. `status --json` has a new field, `lostHubs`.
