# A review of handles, records and deposing

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

The changes after 02897ca5 were searched for lost data and wrong answers by a reviewer that wrote none of them. Small programs ran on three coordinators and two workers, on one machine.

## Found

| Bug | Found by |
| --- | --- |
| [A handle lost its content's classes](bugs/handle-lost-its-classes.md) | Running |
| [`inspect` showed a later run's first answer](bugs/inspect-showed-a-later-first-answer.md) | Reading, and then running |
| [A deposed leader could give out old salts](bugs/salts-from-a-deposed-leader.md) | Reading. "Timeouts have no bearing on safety" was true of Raft, but not of the one lease above it. |
| [`user.timezone` was ignored](bugs/zone-property-ignored.md) | A probe for something else |

## Run, with no find

| Subject | What was tried |
| --- | --- |
| Python's arrays | Shared, constant and empty arrays of up to 90,000 items came back and were passed again, as lists, NumPy arrays and handles. Each form reached the same first answer. Handles and recent arrays outlasted `forget --older-than 0s`. |
| `call --saved-only` | 6,000 calls raced with an ordinary client for the same keys, directly and through parents and first answers. None of that client's calls failed. 900 keys that only it asked for were still unsaved at a second asking. |
| `KnownItems` | 30 kinds of item, among them views, codecs, lazy fields and constants, went in 14 kinds of container that changed between calls, from `main` and from a function. Of 168 cases, 152 matched plain Java, and 16 were refused for an unsupported type. |
| Records | One named 20,000 `Ref`s. A call from a shutdown hook was recorded. Thirteen awkward strings went through CSV. A client's 23 kept `Ref`s were whole after five forgettings beside it. |
| The early upload of jars | Five forgettings came between the start of `main` and its first call. |
| A submitted `main` | `exit(137)`, `halt(259)` and an exit by reflection gave their statuses and output. One that got `SIGTERM` ran again. |

## Limits that were seen and left

- Every NaN from Python becomes Java's standard one, and a row of a NumPy matrix comes back as a copy. Both were so when arrays went as JSON.
- CSV shows null and the empty string alike, and half a surrogate pair as `?`.
- By the code, a failure of the `knotwork` command itself inside a submitted run now counts as its own exit, so it is reported and not tried on another worker.

## Only read

The locking in `RaftNode`, `ReplicaDriver` and `Checkpoints` covers what it did. Shunning changes only Raft's trial round. `StrandThread.wake` queues a thread once and loses no wake-up.
`FirstUses` only delays a thread, for a second at most. A wrong guess in the wider look ahead can only start a needless call, since calls are matched by key. Python's futures are matched by a counter that is never reused.

Records beside the mending of a lost shard, a really starved leader and the profile's figures were not tried.

## Tests that changed

No assertion was dropped. Most edits follow a new signature. These changed what they check:

| Test | Change | Verdict |
| --- | --- | --- |
| `RecurringListsTest` | 300 rounds became 120. | It is weaker than it was when new, for the sake of time. |
| The fault harness's `UserCheck` | Shares are judged only until the first user leaves. | It judges less, and rightly, since the other user is then due more. |
| `StarvedPeersTest`, `LostHubScenarioTest`, `RetriesTest` | They follow new rules. | They are as strict. |
| `KnownScenarioBugsTest` | It was removed when its two bugs were fixed. | `LostHubScenarioTest` has their subject. |
| The simulator's `PlainLoop` and `ScriptedWorker` | Passes have windows and costs, and a read refreshes the cache. | Figures from before and after cannot be compared. |
