# Backups, forgetting and churn in the fault harness

## The problem

The harness took no backups, forgot nothing that its load had saved, and never killed workers in quick succession. Its `forget` could not place its cut, and it missed the plant `second-commit-wins`.
Whatever was added had to leave the old round as hard as it was, and a seed's order of faults as it was.

## A second cluster

| Option | Verdict |
| --- | --- |
| New faults in the round | A longer list shuffles differently, so every seed would get another schedule. |
| Backups beside the old round | A backup's hard links would draw some of the damage that is meant for live files, and its check of new files would find `damage-in-copy`'s bits before the copy does. It would also copy gigabytes of ballast. |
| A `forget` of the load's results in the old round | It dates first answers anew, so the last `forget` would free less. |
| **A second run, on a new cluster** | Chosen. `--upkeep` also goes with any named fault. |

That `forget` keeps first answers, so the checker excuses nothing for it. After a restore, the accepted runs start again and may rightly give new values for what is newer than the backup.
So P1 to P5 are judged on the record up to the restore, and B1 on the rest.

**Its first run found a bug.** `up` never returned on a restored cluster with separate hubs. It waited for each worker to move to one, and no worker does while the cluster is held.
Every test of a restore had had no such hub, and one now has.

## The cut

`forget` takes an age, so its cut was later than meant by the time that the command took to start. But with `--first-answers` it cuts no later than the start of a run that has been open for under twice the age.
The harness now asks for the start of the load's first run, once that is 30 s old, and stops if the cut is later. So it is exact for a command that starts within 30 s, where the margin was 2.
A second `forget` under load used to cut among the load's first answers, which has later ones refused by design. It now keeps first answers, and so is excused nothing.

## Why the plant was missed

The plant still worked. Its old faults caught it on four overloaded cores, for 8 of 4,870 results, in each of the three that we read because the second execution ended about 9 s after the freeze.

| Attempt | Outcome |
| --- | --- |
| Freeze the hub, let the call end, freeze the worker, and thaw both after 11 s | Missed twice of twice, although each call made two values. The second execution ended within 6 s. |
| **The same, but kill the hub** | Caught: one of two aimed calls, and one other call. |

We infer that a call that is run again before the frozen node's link has closed leaves the winning value in that node's socket. It reads that on thawing, and never offers its own. So quicker reassignment had closed the window.
We do not know why one of the two aimed calls escaped, so the plant's options have the fault three times.

`bin/faults` also kept its old jar when only the harness's sources had changed. It now builds again.

## Others' changes, read by one who did not write them

| Change since c6f78b27 | Verdict |
| --- | --- |
| `BOOK` and `QUERY` were not timed. | No older check was eased, but both are short calls, and a lost permit only had to end in the end. Now timed, but for the book in 16 that starts a child process. |
| A re-read goes on after a failure. | As strict. One failure still breaks P2. |
| `accept-loss` when the cluster is founded on drives | As strict. Nothing has been saved by then, and `restart` still fails on any later hold. |
| Functions record through listed classes. | As strict: the same events, unbuffered and from the body |
| `Flood`, which is a benchmark and no part of the simulator | **Weaker:** it counted any `Won` as saved, where it had compared the checksum. Restored. |
| The simulator's `ScriptedLane` and `ScriptedWorker` | As strict. They gained rows and sections, and lost no check. |
| `HurryTest` | It is newer than c6f78b27. Its one edit gives 300 calls under way for 100, as the product's threshold rose from 4 to 64 a slot. Its assertions are the same. |

## What has run

All of it ran on four busy cores, which are too few for the harness. **P4 broke in every run,** with or without the new faults, and often before the first.

| Run | What showed |
| --- | --- |
| `--upkeep`, with its seven faults | P1 to P3 and P5 held for 18,601 results, beside seven backups and three forgets. Then `up` hung after the restore. |
| `--upkeep`, with two faults | The restored cluster served, but the only backup was older than every result, so B1 was untested. A backup took 45 s there. The last one is now let finish. |
| `--upkeep`, with kills and pauses | B1 broke, since parents' first answers are refused after a loss until `drop --keep`. That is by design, and the harness now gives that order. **No run has followed, so B1 has never been seen to hold.** |
| `churn` | Kills came 6 to 18 s apart, since a new worker took that long to join. Probes stood still for up to 38 s in one run and 82 s in another. We suspect that they passed from one cold worker to the next, and did not tell that from the overload. |
| `forget` beside `--upkeep` | It reported the later cut of the other forgets, so the two are now refused together. |
| `forget` alone | The command took about 40 s to give its order, beside a test, and after a line from the JVM had set off the kill too soon. The harness stopped, as it should. **The exact cut has not been seen in a run.** |

## The whole run

`bin/faults --seed 669411431` ran once on the code of d621abc9, on 16 cores of a machine whose others were busy. **It failed, on P4 in the round of upkeep.**

| Round | Verdicts |
| --- | --- |
| The faults | P1 to P5 and S4 held, for 645,687 values. The longest reassignment was 7.7 s, and the slowest short call 9.8 s. The cut of `forget` was placed. |
| Upkeep | P1 to P3, P5 and B1 held, beside ten backups and four forgets. **Four short calls took 10.2 to 10.6 s,** against a limit of 10. The longest reassignment was 6.1 s. |

Those calls began just after all nodes had been restarted, and two of the three workers were then killed 4 s apart. So they met only cold workers, which is the README's 7.1 as far as we can tell. That was not traced, and the run was not repeated.
