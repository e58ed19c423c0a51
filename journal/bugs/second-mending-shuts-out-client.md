# A client that connects just after a restore can be shut out

**Open.** It was found after the code was frozen, so it has no fix, no test of its own and no line in the README. It can fail the suite by chance.

**Found by** running `RestoreTest` eight at a time on 16 cores, at 6f3943aa. One run of the eight failed, in `aBackupMaySpanAForgetting("control")`. The class had passed in all four runs of the whole suite.

**How it shows.** A new client's first call fails with "This connection was lost for so long that its run ended". Its connection was a few seconds old. The error is explicit, and no answer is wrong.

| Second | The nodes' logs |
| --- | --- |
| 49.6 | The restored control group has a leader. |
| 51.2 | It begins a mending. |
| 52.0 | The control group has a new term and leader. |
| 53.5 | A second mending begins. |
| 53.9 | The shards are mended. |
| 54 | The client fails. |

**Likely cause, by reading only.** Each mending begins an epoch with no census (`CensusTaker`), and a process that has missed an epoch is sent `Outdated`. The client connected at about the time of the first mending, and the change of leader then had it miss an epoch.

**To do.** Reproduce it in `MendingScenarioTest`, with a client that joins during a mending and a handover of the control group before that ends. A client that holds no names from before an epoch has no reason to be shut out by it.
