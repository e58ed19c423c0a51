# A review of the second redesigns

A model that wrote none of them read the changes from f2129ad9 to 0a45c645. It built and ran nothing, so each verdict is an argument from the source.
It found no wrong answer and no lost data in the eleven changes below. One old risk of a false cycle has grown, and the fault harness checks none of the new promises.

## Changed tests

No test file was deleted, no asserted limit was loosened, and no seed was changed. Some loads did change.

| Test | Change | As strict? |
| --- | --- | --- |
| `kill-holder` | **Load:** the hot call is a first answer again, and the end of a process releases it. | Yes. The crowd, the kills and the checker are the same. Its results do not compare directly with those of f2129ad9, where [S4 failed](bugs/crowd-gathers-slowly.md). |
| `sick-chaos` | **Load:** it draws from five kinds of fault instead of three. | Its checks are, but each seed plays another history, and each old kind has a fifth of the draws instead of a third. Plain `chaos` has the same kinds as before. |
| `LinkTest`, the urgent frame | **Input:** the patience is 70 ns instead of 7. | Yes. Up to 16 ns now means "hurried", which deliberately leaves the neighbours' patience alone. A new test covers that. |
| `WindowTest`, a window at its limit | **Load:** 40,000 calls end instead of 10,000. | Yes. The product's limit is four times as high, and both assertions are the same. |
| `CredentialsTest` | It expects 17 paths instead of 13. | Yes. All must still be private. |
| `AdmissionTest` in `core/net` | The greeting must carry the certificate's holder. | Stricter |
| `WireTest` | It also makes values of sealed types. | Yes, and wider |
| `KeptAnalysesTest` | It tests `WovenCache.texts`, since its class is gone. | Yes for reuse and damage. **It no longer checks that symbols survive being stored.** |
| `loansThatComeBackBeginOnlyAsFarAsThereIsMemory` | It also requires one release for each loan that cannot begin, and then silence. | Stricter than at f2129ad9. It still allows each overdue loan a claim. |
| `amid-long-calls` | It only counts the contested slots. | Yes, but its check of the freed slot had no waiting call to judge. A threshold of ten was added (8078ed03), and then replaced by the new `without-reserves`, which needs over 20 in 100 seeds. That switches the reserve slots off and does not time restarts. |
| `python-exit` in `RunStatesTest` | The known bug is now two ordinary rows. | Stricter |
| `SicknessTest`, `BalanceTest`, `LookaheadTest`, `DashboardTest`, `PageTest`, `PlainCallsTest` | They have more cases or assertions. | Stricter |
| `PulseTest`, `SickNodeScenarioTest`, `ShardGatesTest`, `FirstCallsTest`, `CallsTest` | Old cases follow new signatures, with neutral values. | Yes. `ShardGatesTest` leaves the queue of lone commits to `GatedCommitsScenarioTest`. |
| `Foreseer`, `TestWorker`, `Probe`, `Scenario`, `MadeUpCluster` | These fixtures gained options and rows. `Foreseer` also counts a dropped early result as unforeseen. | Yes |
| `plain-tree` | Its sizes are parameters. | Yes. They still come to 12,000 calls of 3 ms for each of 32 workers. |
| Every simulation | **Load:** hubs use trunks, and a paced client is no longer capped at 65,536 calls. | The checks are the same, but an old seed no longer replays its old history. |
| `partitions` | It has three more cuts, which come only when named. | Yes |

## Changes that could lose data or give a wrong answer

| Change | Why it holds | What is left |
| --- | --- | --- |
| `KeyTable` | `get` compares all 128 bits, no tag is zero, and the table is at most 3/8 full. Closing a gap is right across the array's end. | |
| `Outcome`'s shared stamp | The stamp is read once and compared byte by byte, so a race only costs a copy. Only the outermost header has the mark. | An unknown header now throws in the constructor, on the scheduler's thread. All three releases have the same values format. |
| `BlockCodec` | It has the old stored form: the markers -1 and -2, the same fields, and big-endian numbers. Its new checks are those that the old wire made before a block was logged. `Task.span` makes no block of one call. | See the next section. |
| `StoppedCalls` | A turn is given only at the index that the client has reached, or when `Returns` knows that all before it have returned. A call that is sent again sets the same bit there. | |
| `LambdaMap` | A withdrawal puts items back last first, leaves out those that were taken, and winds the index back. Calls that are sent again are new jobs. Each result is checked against the present state. | If the client dies between withdrawing and sending again, those calls are not finished for it. |
| `LoneClaims.GATED` | `Won` matches only `COMMITTED`, so an unsent value is never confirmed. An expanded key moves to the other queue, and its stale entry is skipped. `repeat` expands before it clears the gates. | Lone commits wait behind all merged ones. |
| `SmallValues` | A record counts only until the ring reaches its first byte, and its whole key is compared. Lengths fit a short. A shard depends only on the 16 bits that the index keeps. A hurried message is stored without its mark. | |
| `HolderWatch` | It only chooses who is sent entries. The rule for commits is untouched. | If the one stand-in hangs too, commits wait about 200 ms more. |
| `PlainData`'s short cut | **No key changes.** The old walk gave a boxed double a weight of 8 and any other box 4, and found the record immutable. So does the short cut. | No test names it. |
| Cached jars | Two checksums are kept only after the same bytes have matched the digest. A mismatch falls back to the digest. | They catch damage, but not a jar that was forged by someone who can write the cache. |
| `Trails` and `Stalls` | Sampling only leaves edges out. Each reported edge is a wait that is due, with its bundle. `Trails` makes no edges. | See the section on false cycles. |

### Old control logs

Format 5 as f2129ad9 wrote it can still be read, and `BlockCodecTest` pins the bytes. The new changes use the letters `J` and `K`, which were free.
The three releases wrote no blocks, and the decoding of their changes is untouched. `ReleasedFolderTest` opens real folders of 36bc172 and ca269c89. As before, one of ca269c89 with unfinished calls is refused and left as it was.
**That test has no folder of 17e28782 or of f2129ad9.** For format 3, `RunDetailsTest` reads a run's details.

### False cycles

For pure functions no false cycle can be named, since a call that once waited for another always will. That does not hold for a first answer, whose next attempt may make other calls:

1. A first answer A waits for B, and the wait is reported.
2. A's worker is lost. A's next attempt is long, and does not call B.
3. B calls A. The leader joins the old edge to the new one, and names a cycle, although A would have ended.

Before, the old edge expired after 10 seconds. Now it lives for as long as B has a freshly reported wait. The result is an explicit error, which is not saved, and the lost attempt would have met a true cycle.
We have not reproduced it. A fix would be to renew no edge whose parent is a first answer, unless it is reported again.

Sampling can also delay the finding of a true cycle, or of a deadlock of locks, beside a large crowd of waits.

## New promises

`bin/faults` issues no users, sets no weights and submits no `main`. It prints who is set aside, but no verdict depends on that. The tests in the last column were mostly matched by name.

| Promise | `bin/faults` | Elsewhere |
| --- | --- | --- |
| A run belongs to its certificate's user. Only that user or an operator may cancel it. | No | `RightsScenarioTest`, `AdmissionTest` |
| `revoke` shuts a user out and cancels their runs, with no restart. | No | `RightsScenarioTest`, `DashboardTest` |
| An audit line is saved before its order takes effect, and stays. | No | `RightsScenarioTest`, `SharedClusterTest` |
| A share holds within 5 points over a minute. Long calls are paid back, and a small call does not wait. | No | `UserSharesTest` |
| A weight takes effect within a second, and outlasts restarts. A run that holds up a larger one borrows its share. | No | `SharesScenarioTest` |
| Overload refuses the users who are over their share. | No. P5 covers refusals without users. | `SharesScenarioTest` |
| Usage is counted once, and `slotsWanted` follows the work. | No | `SharesScenarioTest`, `SharedClusterTest` |
| `submit` returns once the run is on disk. Its output outlasts restarts and `forget` until `delete`. | No | `SubmitTest`, `SubmitScenarioTest` |
| A lost `main` starts again, it outlasts elections, and only one attempt's output is kept. | No | The same |
| A pass gives its user's rights and no more, while its attempt lasts. | No | `SubmitScenarioTest` |
| A node with slow cores or a slow network is set aside, and so is a coordinator that is behind. | No. P1 to P5 are checked under `limp-` and `starve-`, and by `partitions` under `lossy-` and `delayed-` if those are named. No fault slows a core. | `SicknessTest`, `SickNodeScenarioTest` |
| Idle cores count as a node's own. | No | `PulseTest` |
| Of a sick worker's call and its copy, the first to be saved wins. A failure shows only when neither runs. | P2 and P3 cover the first half, which is not new. Nothing aims at the second. | Not traced |

The largest gap is `submit`. It promises to keep data that cannot be made again, and has met kills and a freeze, but not the harness's load, damaged disks or power cuts.

## Not reviewed

Among the other changes, these could also give a wrong answer: `FlatCodec`, which writes the bytes of keys, the stamps of what was looked for, the kept layouts, and the trunks.
