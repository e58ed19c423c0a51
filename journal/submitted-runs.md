# Running `main` on the cluster

**The problem.** A run's `main` lived in its user's terminal. `--detach` finishes only the calls that were accepted, so the night ended when that terminal did.

## Decisions

| Question | Chosen | Turned down, and why |
| --- | --- | --- |
| Is an attempt the same run? | Each attempt is a run of its own, with the submission's id plus its number. Queries show the latest under the submission's id. | One run for all attempts. A ticket is a job's number and an index, and every client counts jobs from 0. A worker's late answer to the first attempt would have been handed to the second as the answer to another call. Maps' places and the pacing of answers are numbered by the client too, and each would have needed its own fence. |
| Is the order to start repeated? | Never. It is sent once, after it is durable. A lost order costs ten seconds. | Repeating it until the worker answers. A worker that has restarted under its name would start a second process in the same run, with the same danger. |
| Who looks after `main`? | Two threads of the worker, and a shell that ends `main`'s process group and removes its folder when the worker's pipe closes. | A JVM of its own. That would outlive a crash of the worker's JVM, but it costs a further start, and would speak for a frozen worker. |
| Where do outputs live? | In the content store. The control log has one key for each run, and every census names it. | In the control log, which is all in memory and is copied at each checkpoint. |
| How does `main` get its rights? | A random pass for each attempt, beside the worker's certificate. | A certificate for the attempt needs the authority's key on a coordinator. The user's own key must not travel. |
| What may `fetch` see? | Only what is durable. | The leader's latest state. One attempt's output could be fetched, lost in an election, and replaced by another's. |
| What is an absolute path? | A file inside the folder is uploaded. Anything else is passed as it is, with a notice. | Refusing it, which rules out shared disks. Uploading it, which leaves the folder. |

## Wrong guesses

- **The exit status does not say whether the program has ended.** 137 is both `System.exit(137)` and the kernel's killer, and 1 is both an exception and a cluster that was away when `main` connected. The goodbye tells them apart, so an attempt opens its run at once, even if it makes no call. Without a goodbye it is tried again.
- **`run` cancels its run on SIGTERM.** In the first version, on a cluster whose credentials know no users, a machine's shutdown would have cancelled the whole submission. A cancel that comes with the run's own pass now does nothing.
- **A pass at first opened one run only.** A `Cluster` inside `main` then ran as the user `worker`, on a second share. The pass now covers every session of the attempt.
- **`stress` picks a new seed at each start,** so a second attempt would have found nothing saved. `submit` fixes the seed.
- **A hub repeated its clients' queries after it had missed a census.** That was harmless while no query named content. It now drops them. This came from reading, and no test shows it.

## Figures

These are single runs on four shared cores, with three coordinators and two workers.

| What | Time |
| --- | --- |
| `submit` of a jar of 3 kB | 1.1 s |
| From then until `fetch` has printed the result of one call | 2.2 s |
| A run that writes 300 MB and 5,000 small files, until they are stored, on a worker with a heap of 256 MB | 9.5 s |
| Fetching them, with a sync of each | 7.0 s |

| Fault, on such a cluster | What followed |
| --- | --- |
| All coordinators killed for 20 s | The first attempt finished, and a `fetch` that had been waiting gave its answer. |
| SIGTERM to `main`, and then to the next attempt's worker | The third attempt finished, and ran the last 33 of 150 calls. |
| SIGSTOP to `main` alone | A second attempt was running 24 s later, and the frozen process was gone. |
| A stress run's worker and the control leader killed together | The digest was right 24 s later. The second attempt ran 114,840 of 333,240 calls. |
| A restart of the whole cluster, and `forget --older-than 0s` | 315 MB of output came back the same. After `delete`, the next `forget` freed it. |

## What is left

- A crash of the worker's JVM, as by another user's call, costs the `main`s on it an attempt.
- A cancelled run's output so far is not kept, and a running `main`'s cannot be seen.
- A result that depends on the working folder's path, the cores or the heap is computed again by an attempt that has others.
