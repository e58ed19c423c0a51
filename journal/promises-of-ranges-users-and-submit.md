# The promises of ranges, users and submitted runs

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

This entry is model-written, by a checker that wrote none of the product. Ranges, second copies, users and `submit` had added promises, and no record under faults covered them.

## What is promised, and what checks it

The verdicts are those of [the fault harness](../verify/faults/README.md). The ones in bold are new.

| Source | Promise | Verdict or fault |
| --- | --- | --- |
| The brief | A call gives one machine's value or an explicit error. | P1 |
| | A received result outlasts any two crashes, and later calls get it. | P2 |
| | Concurrent identical calls share one result, and no rerun shows. | P3 |
| | Accepted calls finish, given a majority and a worker. Lost work moves within 10 seconds. | P4 |
| | Overload refuses new calls, and drops no accepted one. | P5 |
| | 20,000 requests for one key run it once, waiting parents do not deadlock, and a dead worker's 50,000 callers are answered. | S1 to S4 |
| | A node with an old or empty disk catches up before it votes or answers. | P2, under the faults of disks |
| | Work spreads evenly. | Benchmarks only |
| Guarantees | Calls finish after their client dies. Callers are told of an outage. A cancel harms no other run. | P4, `cancels` |
| | A pause of 3 seconds runs nothing twice. | R1 |
| Replication | All coordinators may lose power at once. Damage is never served. A slow or full disk loses nothing. | P1, P2, P4 and P5, with `--drives` |
| Stripes | Each stripe outlasts two losses, and stripes are gained under load. | P1 to P4, with `--stripes` |
| Operations | `forget` keeps newer results, and follows a change of leader. | P2 |
| Functions | An exception is saved, and a failure of circumstance never is. A cycle or a crashing call ends in an error. | P1, P4 |
| Making calls | A range hands over each index once and in order, and waits through an outage once it has begun. | **G1**. Recorded ranges had been 64 long. |
| Sick nodes | A limping or starved node changes no answer. | P1 to P4 |
| | The first copy to be saved wins, and callers see a failure only when no copy is still running. | **C1**. No fault had made sure that two copies met. |
| Sharing | A share holds within 5 points over a minute. | **U1** |
| | A weight outlasts restarts. | **U2** |
| Security | A revoked user is refused. | **U3** |
| | An audit line is saved before its order takes effect, and is never removed. | **U4** |
| Submitting | `submit` returns once the run is on disk. Only one attempt's output is kept, as durably as results. | **M1** |
| | A lost `main` starts again in a clean folder, and an earlier attempt can make no call. `main` goes on while coordinators fail, and its own end is final. | **M2** |

These promises still have no record under faults. Only tests without the harness's faults, or benchmarks, can speak for them.

| Page | Promises |
| --- | --- |
| Functions, values, inputs and reruns | Impurity is refused. Plain calls run in parallel with Java's order of effects. Copies behave as their originals. An edit reruns only what it can affect, and never gets an old answer. |
| Making calls and commands | The forms of JSON, Python's client, `--verify`, `inspect`, `replay`, `diff`, `drop`, and the states and logs of runs across a change of leader |
| Sick nodes | How soon each sickness is noticed, `drain`, and `--call-limit` |
| Sharing | A weight takes effect within a second, small calls go first, shares are borrowed, overload refuses the greedy user, `usage`, and `slotsWanted` |
| Security | TLS, each folder's rights, the limits on a port, `revoke --except`, and the cancelling of a revoked user's open runs |
| Submitting | Uploaded inputs, the limit of 12 losses, draining, the rights of a pass, `delete`, and output that outlasts `forget` |
| Deploying, operations and monitoring | Backups, upgrades, budgets of memory, `health` and the metrics |

## The design

| Choice | Reason |
| --- | --- |
| A second load on a cluster of its own | More work in the old load would have changed what its limits and seeds mean. The new one also runs under `partitions`, and on separate machines. |
| A range is recorded as stretches of consecutive indexes, each with a digest. | A line for each index would be millions. A repeated or missing index starts a new stretch, so nothing is hidden. |
| Two copies of a call meet through files. | Each of four plans decides which copy ends first, and whether it fails. |
| All that an attempt leaves has a random token. A thawed attempt ends at once, two seconds before its worker thaws. | It then has output to offer before the next attempt has. When both thawed together, the earlier attempt recorded nothing more. |

Three first tries failed. A signal to a worker's process group did not freeze its `main`. Calls that were sent one by one almost never reached the chosen worker, which got 1 of 580, so they now come many at once, from a user with a large weight.
And U1 first allowed 5 points of the two users' time, which is stricter than the promise, since a third user takes a fifth. It now allows 6.25 of theirs. We changed that before any run had failed, but the next run was 5.7 off, and would have.
U1 then failed wrongly once, with 65.9% in a last minute that went on for 5 seconds after that user had left. Minutes now end when the first user leaves, and the same record passes.

`UsersRecordTest` changes a sound record in 26 ways, and each breaks one verdict alone.

## What it found

No answer was wrong, and nothing confirmed was lost. Each run on one machine had five cores.

| Verdict | Finding |
| --- | --- |
| C1 | A second copy threw, and the first returned a value 2.5 seconds later. The caller got the exception a second after that, and the value when it asked again. The first copy had stopped counting before its result was saved. |
| M2 | A `main` that exited with 44 during an outage [was taken for a crash, and ran again](bugs/submitted-main-in-an-outage.md). Its first call had also given up after 12 seconds. |
| U4 | A leader that was cut off with a minority listed a weight for two seconds that was not saved, and had no audit line. The list then went back to the old weight, until the order was repeated. |

We tried the fix of the second with eight runs in an outage of 40 seconds. Those that threw, halted, exited with 137, made a first call, uploaded a `Ref` or had only just begun ran once. The two that got `SIGTERM` ran again, as they should.
After the fix for a starved leader, three `starve-leader` faults in a row kept P4, and the slowest short call took 6.2 seconds.

One weakness breaks no promise. A range of 50 ms calls, whose user had a fifth of the cluster, gave its consumer nothing for 14.7 seconds while that user's calls went on. [On separate machines](power-loss-with-ranges-and-users.md) it was 29 seconds.
The earliest index is not what runs first. In a wait of 9.6 seconds, index 7,817 ran after index 11,764.

## A failure of P4 that is still open

`FaultsTest` failed once on five cores. Three short calls of one client were accepted just before control was handed back to its preferred leader, and were answered 14 seconds later. The cluster answered nothing else for the last 8 of those.
Another client had the value of one of them after 2.5 seconds. In the end one worker ran another of them again, together with a call of that run which had been answered 8 seconds before.

That client's first stream, begun 48 seconds earlier, got its first answer at the same moment. A second run, made for thread dumps, kept P4. Its first stream spent at least 13 seconds on the client in `StaticReads.withLibraries`, and then at least 8 waiting for an answer.
So our guess is that the calls waited on one worker behind the first use of the stream's lambda, and that the change of leader was a coincidence. The dumps did not show such work on a worker. We did not measure whether the larger harness lengthens that analysis.
