# The changes for speed

A tester (a model) read the changes under `core/`, `roles/` and `storage/` from fac5c5c8 to 4d6fbb81, and tried to break them. The cases use `../record/harness`, and need what it needs.

## Finds

### `stale-dealt-hangs`: accepted calls are never answered

**Promise.** While a majority of coordinators and a worker are up and connected, every accepted call finishes.

**What showed.** What a hub sends to one coordinator falls 10 to 20 seconds behind, with no loss and no silence. Meanwhile that coordinator gains the control lead, loses it and gains it again, here by `drain` and `drain --undo`. The link then recovers.
In 3 of 3 runs, 16, 9 and 5 of 500 calls had no answer 40 seconds later. Every body had run, and `health` said that calls stood still with every slot idle.
It passes without the delay (1 run), and with the delay on 6d27e7b0 (1 run). It also passed once with a delay of 10 seconds, when the two terms began 12.6 seconds apart.

**Cause,** from reading. It is new in 938c87fd, and of the class "a message for an earlier term counts in a later one".

1. A hub tells each new control leader which calls it has, in a `Dealt` that names no term. The link outlasts terms, so the one for the first term reaches the leader of the second.
2. `Run.inherit` takes those calls as dealt to that hub, and `Undealt` passes over them. The hub's next `Dealt` only adds calls.
3. The hub has dropped, or sent to the deposed leader, the answers that came while the lead moved. It no longer has those calls, so nobody does.

Only a close or a silence of that hub's link, or another change of leader, would have them dealt again. The delay need only be longer than the time between the two terms.

**A fix** is to put the greeting's term into `Dealt`, and to ignore any other.

## What held

All ran on two to six cores of a crowded machine. Each record is the load and checker of `../record/harness`, with five coordinators. It ends by killing every node, emptying two disks and reading again what was received.

| Trial | Build | Size | Result |
| --- | --- | --- | --- |
| A record with workers' socket threads on (`JAVA_OPTS=-XX:ActiveProcessorCount=4`), faults on two coordinators, a hub and a worker at once, and `forget` | b901c4f6 | 34 faults, 2.6 million short calls | Held. The slowest small call took 7.9 s. |
| A record from an earlier copy of that harness, whose coordinators and hubs change build as they restart, with `forget`. Workers and clients are 6d27e7b0's. | Both | 19 faults, 1.8 million | Held, 7.2 s |
| A record with socket threads, two old or empty disks at once, and `forget --first-answers` | 4d6fbb81 | 32 faults, 3.6 million | Held, 9.3 s. The checker counts two maps that got the documented error during a `forget`. |
| `forget-amid-leaders`: shards' leaders are killed, frozen, wiped or unheard during `forget --first-answers`, with the answers cached | b901c4f6 | 8 rounds | No old answer came after a `forget`, and no new one without it. |
| A worker is killed, frozen or cut off, also amid very short calls | b901c4f6 | 5 losses of running calls | They began again within 4.4 s. |
| A worker is frozen or cut off with all four hubs, and five times with a coordinator too | 4d6fbb81 | 8 losses | Within 7.7 s |

## The tests that changed

These are the existing tests and harness files that were changed from fac5c5c8 to 4d6fbb81. None was deleted. Those that are not listed only gained cases, assertions or helpers.

| Test | Change | Verdict |
| --- | --- | --- |
| `LostEntriesTest` | The commit index had to stay where it was. It may now rise to the end of seat 2's log. | **Looser, and sound.** Seat 2's report covers those entries. The plant `old-acknowledgements-count` still fails it: with three holders by the oracle, but with five only at the line that checks the set-up. So that half depends on the history, and should be made to fail for the right reason. |
| `SilenceScenarioTest` | In `aHubThatHearsAMajorityWaitsOutASlowElection` one hub misses the leader, where all did. | As strict, with the same times. Hubs that all miss it now keep their workers on purpose, which a new case checks. |
| `LeftByOtherRunsTest` | A shared synchronized cache must come back empty, where it was refused. | As strict. Nothing of another call's may be in it, and a new array case keeps the refusal. |
| `KnownCycleBugsTest` | The expected failure now uses reflection, and the old program must be refused. | **Slightly weaker.** The first run's output, 110, is no longer checked, nor that it ran. The rest is stricter. |
| `LibrariesOfVersionsTest` | Its cycle goes through reflection, since the old one is now refused. | As strict. Its assertions are the same. |
| `KnownCopyBugsTest`, `KnownStateBugsTest` | Each expected failure moves to the part of its bug that is left. | As strict. The old programs' cases now must pass, in `LateValuesTest` and `DoorProcessesTest`. |
| `LateValuesTest` | One error must come before the call, where it came after. A new row keeps the late error. | Stricter |
| `ReleasedFolderTest` | One converted folder, one unfinished and one silent must now keep the gate shut. | Stricter |
| `RetriesTest` | A call is named in one more report. | As strict. The whole sequence is still compared. |
| `LongTripScenarioTest`, `KeyCollectionsTest`, `SubmittedFolderTest` | More values and assertions, beside the old ones | Stricter |
| `JdkUpdatesTest`, `Scenario`, `Coordinators`, and the simulator's `Night`, `Raft` and `Simulate` | Signatures, visibility and hooks. The new `cut-night` runs only when named. | The same |
| The fault `belated-value` | With tokens it uses an ordinary function, and followers answer too. | Stricter for ordinary results. Only runs without tokens still give this fault to a first answer. |
| The plant `follower-keeps-loser` | It has two more changes, so that the harness can see it. | A larger bug is easier to catch, so this says less than the old plant would. `ShardReplicaTest` is unchanged. |

## Leads

- A `forget --first-answers` took 88 s while two coordinators restarted every 20 s, and said that it was waiting to learn which content is in use.
- A worker now tries three separate hubs before any coordinator. `FailureTimes` budgets for two dead ones. Frozen hubs cost 7.7 s here, and a frozen coordinator next in line could add to that.
- The old and new builds order a shard's two other holders the opposite way, so in a mixed cluster both can stand at once, or both yield. No long election showed.
- Since 4d6fbb81, a leader that the hubs do not reach stays if no follower is fit. That was not tried with slow disks.
- Not tried: `finalize` under load, two stripes, a holder that lags by 256 MB to 1 GB beside a nearly full disk, a cycle among over 1,024 stalled calls, and a worker's full heap with socket threads.
- The change to `Admission`, the order of `Repeated`, and the limits on entries and cold reads were read, and had only the records above.

## Afterwards

378b42f6 put the term in `Dealt`, and `stale-dealt-hangs` passed once at 3f098d27. `KnownCycleBugsTest` checks its first run again.
