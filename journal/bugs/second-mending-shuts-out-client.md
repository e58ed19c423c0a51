# A client that connected just after a restore could be shut out

**Found by** running `RestoreTest` eight at a time on 16 cores, at 6f3943aa. One run of the eight failed, in `aBackupMaySpanAForgetting("control")`. The class had passed in all four runs of the whole suite.

**How it showed.** A new client's first call failed with "This connection was lost for so long that its run ended". Its connection was a few seconds old. The error was explicit, and no answer was wrong.

| Second | The nodes' logs |
| --- | --- |
| 49.6 | The restored control group has a leader. |
| 51.2 | It begins a mending. |
| 52.0 | The control group has a new term and leader. |
| 53.5 | A second mending begins. |
| 53.9 | The shards are mended. |
| 54 | The client fails. |

## Causes

Reading found two schedules that fit these lines. The logs cannot tell them apart, so both are fixed.

1. A client bound itself to the cluster's epoch as soon as its run was open. The control leader opens runs while the shards are in doubt, so the epoch of any mending shut out a client that had only waited for it. Such a client relies on nothing that the cluster holds. It now binds itself at the first saved chunk, accepted job or answer. Until then it repeats its uploads on each link, as it always did.
2. A new control leader can survey the shards just before the old one's last orders resume them. It then put sound shards in doubt again, and shut out everybody who had begun to use them. The order that begins a mending now carries the highest ticket of its survey, and a shard that is past it refuses. The leader surveys again, and finds nothing to do.

`RunEndpointTest` and `MendingTest` have a test of each, which fails every time without its fix.

## Rejected

A new leader could finish the old one's mending under the same ticket, with no new epoch. But a shard that has just gone on from a backup can hold that very ticket, since it derives it from its own. The two cases cannot be told apart, so a mending that stopped part of the way is still repeated in full.
