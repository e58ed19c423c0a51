# A run's arguments reach other users

**Found by** two testers (models) at 6d27e7b0.

**How it showed.** `knotwork profile` kept Ann's arguments from Bob, but the page over TLS gave them to him. `status` showed him those of her longest call, `runs` her command line, and `logs` all that she printed.

**Cause.** Each answer had its own rule, or none. The page asks as an operator, and gave every viewer that one answer.

**Fix.** `protocol/Viewer` is the one rule. Every answer of the control leader passes through it as it leaves, and the page puts its shared answers through it again for each certificate.
Others see a run's user, the first word of its name and its figures. Its log is refused, as its record was already.

| Option for the page | Verdict |
| --- | --- |
| Ask the cluster as each viewer | The leader polls every worker for a status, so viewers must go on sharing answers. |
| Show arguments to nobody | It takes the profile's most useful column from its owner. |
| Filter the shared answer | **Taken** |

**Cost.** A colleague can no longer read a run's log. Prometheus gets whole names of runs only with a node's certificate. Each answer is copied once more, which was not timed.

**Tests.** `DashboardTest.overTlsOnlyARunsUserAndOperatorsSeeItsArguments`, `RightsScenarioTest.aStrangerSeesNeitherARunsCommandLineNorItsLog` and `SubmitScenarioTest.statusHasTheWorkerThatHostsItAndKeepsItsArgumentsFromOthers`.

**Open.** An operator's `inspect --run` still runs a user's code beside the node's key. A `.call` file still keeps each property whose name does not look secret.
