# The record, at f995bbe6

A tester (a model) ran the core under slow, hung and failing disks, added latency and clocks that disagree, and gave `forget --first-answers`, `drop` and `revoke` beside faults.
No record showed a lost result or a second answer. Five cases break promises, and the first is a wrong answer with no fault. Each takes a built checkout, and passes with `CONTROL=1`.

| Case | Promise | What shows | Seen |
| --- | --- | --- | --- |
| `freed-answer-mixes-call` | B12, O3 | `forget --first-answers --older-than 30s` runs beside two runs that began seconds ago. One call adds a position at the freed rate to its hedge at the new one, and returns -7000 for 0. A `main` does the same. Both exit with 0 and say nothing. | 3 of 3 for `main`, 2 of 3 for the call |
| `witness-waits-for-stuck-disk` | B16, G4 | Of a shard's holders, one is killed, one has a disk that hangs, and one is drained. Three sound coordinators are up, but the shard has no leader until the drain is undone. | 2 of 2, and once with no drain |
| `hung-cache-holds-calls` | B16, SN1 | Writes to one worker's cache hang. A new program gets no answer in 75 s, beside two sound workers, and `health` says healthy. Killing that worker ends the wait. | 3 of 3 |
| `one-clock-ends-forgetting` | O1, O3 | Three of five coordinators return first from a power cut, one with its clock a year ahead. All clocks are then put right. `forget --older-than 0s --first-answers` frees nothing that was saved later, exits with 0, and `health` says healthy. | 2 of 2 |
| `early-item-reruns-others` | L6, B3 | With no fault, a `map` throws after its later items have used a `@Cache`. Four unrelated long calls on that worker begin again, and the table counts one execution of each. | 2 of 2, and in three other forms |

## Causes

These are from reading, but for the log of the second and the stack of the third.

- **freed-answer-mixes-call.** `ForgetCommand.cut` spares only what was saved since an open run began, and not the older answers that the run has used. A call under the old salts then makes the freed answer anew, and nothing compares that with the `Origins` that its callers hold.
  An open `main` fails after a `drop`, but not after this: `Bundle.droppedAmong` looks for a function named `Knot.acceptFirstAnswer`. By that code, a `Cluster` client is not told either.
- **witness-waits-for-stuck-disk.** A witness wins the election, since a holder that rests stands last. `Leader.tick` hands over to a resting holder only if no other `willBeFit`, and a hung disk passes that test because its member answers heartbeats. The wait has no limit.
  A holder also rests while it is set aside, and for a minute after its disk was slow. `sweep` met that form, with syncs of 3 s, and calls waited for 17 s, until the disk was healed.
- **hung-cache-holds-calls.** One strand hangs in `write`, under `Library.save`, and holds `LoadedProgram.loading`. `Symptoms.hanging` needs three calls in native methods, or one in a method that takes a path. A hang in `mkdir` is therefore noticed, and the worker is set aside.
- **one-clock-ends-forgetting.** With a bare majority heard, `MajorityClock.forDating` takes the latest clock, and dates never fall along a log. So `retain` should free nothing for that year either. [An earlier fix](../../bugs/1.8-one-clock-decides.md) admits this, and the manual does not.
- **early-item-reruns-others.** A withdrawn call that has used a cache spoils the copy of the program (`LoadedProgram.spoilIfLeftHalfMade`), and `Body.evaluate` begins every body in that copy again, whether or not it used a cache. Each long call began twice, and never more, however many maps threw.
  This may be the earlier lead of calls that ran twice with no fault, whose program listed a class. That program was not tried.

## The harness

It is an earlier tester's load, injector and checker, with more faults. It needs numpy, gcc, network namespaces, iproute2, nftables and `/dev/net/tun`.

    KEEP=1 LANES=disk,firsts,clock harness/drive CHECKOUT      # load, faults and check, in about 5 minutes
    PLAN="hang:c2+4/kill:c1 delay150:all" harness/sweep CHECKOUT   # times small calls under each step
    harness/check.py RECORD                                    # judges a record again

| Setting | Values |
| --- | --- |
| `LANES` | Each gives one fault or order after another: `coordinator`, `worker`, `hub`, `client`, `disk`, `clock`, `firsts` and `revoke`. `DROP=1` and `FORGET=SECONDS` add theirs. |
| `FAULTS`, `DISK` | `kill`, `freeze`, `cut` and the others in `drive`; `delayN`, `syncN` and `readN` in milliseconds; `badsyncN`, `badreadN`, `badwriteN` and `badnameN` in chances of a thousand; `hang` |
| `ANN`, `BOB`, `CAT` | Each user's habits, as `Load.java` names them |

`quirks.c` is preloaded into the unchanged programs for the clocks and disks, and `delay.c` delays packets. The checker has two new rules: a revoked user is served nothing, and between two orders every call has one answer, in its callers' results too, with no first answer from before a `forget`.
No violation was planted for those two.

## What held

All had five coordinators, on four cores of a crowded machine. Each record ends by killing every node, emptying two disks and reading again what was received.

| Record | Faults | Short calls, in millions |
| --- | --- | --- |
| Slow syncs, delays of up to 400 ms, clocks up to three days out, `forget` | 25 | 2.1 |
| Failed syncs, reads, writes and renames on two coordinators at once, `forget` | 29 | 4.2 |
| `revoke` and `forget --first-answers` beside kills, cuts, delays and wrong clocks | 37 | |
| `drop` beside hung, slow and emptied disks | 28 | 0.9 |
| `forget --first-answers` beside hung, failing and old disks | 18 | |
| Delays of up to 700 ms on coordinators, hubs and workers | 36 | 1.5 |

Values, order, accepted calls, revocations and the audit record held in all. The checker excuses a request that overlaps a `forget --first-answers`, so it does not see the first case.
In 19 of 20 sweeps of slow or hung disks on one or two coordinators, some with a kill or a freeze, no small call took over 4.4 s. The other is the second case.

## Leads

- With 300 ms each way on every link, killing a coordinator and the hub held small calls for 18 s. With 150 ms and two frozen coordinators it was 9.6 s. A client with 1 s each way was turned away.
- With equal delays on every link, sound coordinators and a worker were set aside. A kill or a freeze came in the same step.
- Small calls waited 25 s and 18 s through overlapping faults of disks and workers, and a client's first call took 11 to 29 s on full cores. None was traced.
- By reading: a hub that hears a shard's retirement a second later than the new salts can serve a freed first answer from its cache. What is made from it would then stay.
- A revoked client was told that the cluster has no leader, just after an outage.
- Not tried: a failed sync that really loses its pages, followed by a power cut; stripes under these faults; and a real frozen file system in place of the preloaded one.
