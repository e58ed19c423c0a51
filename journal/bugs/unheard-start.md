# A call that began while its hub was frozen was not known to have run

**Found by** the simulator, as seed 53 of `restarts`, once other changes had altered its history.

**How it showed.** A hub froze, one of its workers began a call of 1.5 s, and that worker froze a second later. The call went to the back of another worker's lost work, and had not begun 19 s later, after two more losses.

| Cause | Fix |
| --- | --- |
| A call is named as it is claimed, if its function takes 2 ms or more. This one was granted while the function still seemed short. | A call on a slot that was never listed has the worker list the others, at its next repeat (`NextCalls.listLatecomers`). It reads 8,192 calls at most, and does nothing beyond that. |
| A word ranks a queued call by its wait, but a worker goes on for 4 s after its last word has been heard. | When a word expires, and no hub has said that its worker is lost, those 4 s come off its ranks. |
| Soon after a loss, a quiet worker's claims are taken after 1.5 s, but its named calls began only when its link closed, after 4. | They begin with the taking of its claims. This alone did not mend the seed. |

**Cost.** When a worker is lost together with its hub, four more seconds of its queue may get extra slots elsewhere.

**Tests.** `AnnouncerTest`, `SilenceScenarioTest`, and that seed in `RecoveryTimeTest`, which now takes 4.7 s.
