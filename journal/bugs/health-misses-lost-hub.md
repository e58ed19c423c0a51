# `health` said healthy while a hub reached no coordinator

A lead of an independent tester, which was a model.

**Cause.** A hub that cannot reach some leader says so to the control leader. One that cannot reach the control leader either just dropped out of the status, and `health` looked only at the hubs that were listed.

**Fix.** A hub that is told to stop says goodbye. The control leader lists a separate hub whose link closed without one (`LostHubs`), and `health` is degraded and names it until it is back.

**Tests.** `LostHubScenarioTest` and `HealthTest.aLostHubIsNamed`. With the new field in place and nothing filling or reading it, the tests of a dead hub and of `health` failed. The made-up network closes no silent link, so the test of a cut closes them itself.

**A second fix.** A new leader knew nothing of a lost hub, nor of one that went together with the old leader. The control log now has the names of the separate hubs that are present or missed, and a new leader misses each until it reports.
As with workers, it misses none after a restart of the whole cluster. No ages are recorded, so the two minutes start again, and nothing is written while the names stay the same.
`aNewLeaderMissesALostHubToo` and `aHubThatWentWithTheLeaderIsMissed` failed without it. The checkpoint in `ControlReplicaTest` has one entry more. A hub that is told to stop while there is no leader has nobody to say goodbye to, and is missed too.

**What is left.** The hub is missed for two minutes, as a worker is. Hubs join by starting and are listed nowhere, so one that is cut off cannot be told from one whose machine is gone for good. Missing it for ever would block `health --wait`, with no command to end that. Its workers move to other hubs meanwhile. `KnownScenarioBugsTest` shows it.

**Cost.** A rolling restart that uses `health --wait` waits up to two minutes after a hub has died. `status --json` has a new field, `lostHubs`.
