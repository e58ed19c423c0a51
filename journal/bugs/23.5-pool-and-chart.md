# The Slurm pool leaks jobs, and an upgrade takes the chart's majority

**Found by** a tester (a model) at 6d27e7b0, on Debian's Slurm and Kubernetes' own controllers.

| How it showed | Cause | Fix |
| --- | --- | --- |
| On a hidden partition the pool added a job each minute, and ended none. | `squeue` lacked `--all`. | It has it. |
| A job that was drained during the site's Prolog outlived the pool. | It had no script yet, so the signal was lost. | The pool renames a job before it signals, and the script looks at its name once it can take signals. One of the two always reaches it. |
| So did a job that was suspended at SIGTERM. | The pool's last look listed only the states that it counts. | That look lists all. |
| With `--clusters`, only `sbatch` would go to the other cluster. This was only read. | | The pool refuses that option. |
| With one of three coordinators down, `helm upgrade` stopped the other two in turn. | A `Parallel` StatefulSet waits only for the pods that it has replaced. | If a stripe is short of one and has a majority, the chart sets its `partition` so that no pod is replaced, and says so. |

| Option for the chart | Verdict |
| --- | --- |
| `OrderedReady`, which waits for all | A new cluster's first pod is never ready alone, and the field cannot be changed in a cluster that exists. |
| Fail the upgrade | It would also block a change to the workers, for as long as one machine is down. |
| A hook that waits for `health` | An idle elastic cluster is degraded. |
| `partition`, by `lookup` | **Taken.** A stripe with no majority is still updated, since a new image may be its cure. |

**Cost.** Each job asks `squeue` once. An upgrade may have to be given twice.

**Tests.** The suite has neither Slurm nor Helm, so only the testers' cases show these.

**Open.** A coordinator that fails during an upgrade does not pause it. `helm template` and `helm rollback` make no `lookup`.
