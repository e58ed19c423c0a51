# Tests that have changed since 6d27e7b0

Models that wrote none of these changes read each hunk that lost or changed a line, up to commit e1b8dca5. They ran none of the tests.

    git diff -M --diff-filter=MDR 6d27e7b0 HEAD -- '*Test.java' '*IT.java' verify/faults verify/sim verify/suite verify/tests/src/test/resources roles/worker/src/main/java/dev/knotwork/worker/core/CounterAudit.java

## Weaker, or narrower

| Test | What changed | Verdict |
| --- | --- | --- |
| `ContainedFailuresTest` | Reads never end, where they failed at once. All three must be begun, and the list must end within 60 s. | **Weaker in two ways.** The old form allowed one wait. The product now waits 2 s for all together, but one that waited 2 s for each in turn would pass too, and take 200 s for a full list. And no read fails, so this test no longer shows that the list stops reading at the first failure. It is stricter in that a read that never ends must not hang the list. |
| `SectionScenarioTest` | It expects `RepeatShards`. | As strict at level 2. **No scenario has the message of level 1.** |
| `Injector`, the fault `forget` (before b22d2ae0) | Only the first under load frees first answers, and its cut must lie before every open run. | As strict in the default round, which has one, and the cut is now checked. **Narrower with `--seconds`:** no cut falls among the load's first answers, which is where `record/freed-answer-mixes-call` lay. That is fixed for a call and a `main`, which `DependantsTest` guards. It is open for a `Cluster.map` (`map-mixes-across-forget`). |
| `Abreast.java`, for `RunningAheadTest` | Its 14 shapes run one after another. | The same verdicts and the same limit, **under less load.** The old form could starve a sound product, since each shape keeps a slot. But its overlap is what showed bug 18.1, which only `StoppedMapsTest` now guards. |
| `stages.txt` | Eleven classes have cores of their own. | No assertion or limit changed, and they now get the flags that ship. **They no longer meet a crowded machine.** |
| `LibrariesOfVersionsTest` | Its function no longer closes a library's pool, or initializes a class under a scoped value. | **Narrower, with the product.** Both are now refused. The test no longer shows that a new version gets a library's static state anew by those two signs. |
| `FrozenLevelsTest`, `levels/1.txt` | Classes have moved. The file was overwritten in b22d2ae0, and is now the release's again. | As strict for messages and formats. The three lines of edition 2 bind nothing at edition 3, as the test always had it. |

## Changed on purpose, and as strict or stricter

| Test | What changed | Verdict |
| --- | --- | --- |
| `AdmissionLimitsTest` | A lone run beside busy slots is accepted at 47 s of work, where it was at 150. | The old line asserted bug 19.1. That size must now be refused, and still be accepted beside idle slots. |
| `ClusterMapTest.aMapThatHasFailedLeavesNoCallsToRun` | It has two cases: items that take 200 ms, and items that never end. | Stricter. The first is the old test, with the same bound of 300. In the second that bound says little, but the next call must get a slot. |
| `CatalogTest` | Three revisions stay, where two did, since the first is kept. Pruning has moved. A restored cluster's month is counted from the time in its mending's ticket. | As strict. Each list is still exact, and those for days 1 and 31 are the same. A new test has a later ticket and keeps three. |
| `OutsideAuthorityTest` | Its nodes have a DNS name. | Stricter. The two bare subjects that got in are now rows that must be refused, beside three new ones. The tests of dates and chains expect the same causes. |
| `SharesScenarioTest` | The bad name has a line break, and not a space. | As strict, since spaces are now allowed. A new test gives a weight to a name with one. |
| `WireTest` | A submit's bytes are written without their header and checksum. For a time it left out `RepeatShard`. | As strict since baed6e6a, which tests each message at the last level that has it. The released bytes are still decoded whole. |
| `ProgramCodeTest.aMapThatIsUnderWayHonoursADrop` | The map must fail, where it had to give the new value. | As strict. The old form asserted the mix of bug 21.7. A later call must still get a new value. |
| `HungryCallsTest` | Gates make three calls overlap. | Stricter. The first run must fill the heap, where five tries could pass without that. |
| `LoneClaimsTest` | It sweeps in slices. | Stricter. It also counts the keys. |
| `ContainProofTest` | The function first fills a heap, so that only a child process sees what it reads. | As strict, with the same three answers. |
| `LateValuesTest` | Two rows expect an error at the call, and not at `close`. | Stricter. A new row keeps the error at `close`. |
| `ClientRefsTest` | `disconnect` must throw. | Stricter |
| `SubmittedFolderTest`, its `add` | The script works out the name. | As strict. With the name written out, the run now ends before the part that is tested. |
| `ClocksAndChanceTest` | An expected failure must now pass. | Stricter |
| `PermitLockTest`, `ArchitectureTest`, `ReleasedFolderTest`, `RepeatedArgumentsTest`, `PandasTest`, `SupervisorTest`, `SmallWorkerTest` | They have more cases, and the old ones go through a helper or a parameter. | As strict, or stricter |
| `BackupTest` | One cluster has a separate hub. Since b22d2ae0 it has only gained lines: a second restore, and two tests. | Stricter |
| `RollingUpgradeTest` | `status` must name each build's edition. | Stricter. Any edition would do for the next build, and none was named for this one. |
| `CounterAudit` | It takes a `WorkerBudget`, in place of a `Budget.Total`. | As strict. It makes the same counts as often, and still checks only that the bytes in use are not negative. |
| `Dealings` | A dropped call is excused only if a leader's list left its run out. | Stricter |
| `Checker`, `Faults`, `Call`, `second-commit-wins.patch` | P1 to P5 are judged up to a restore, which only the new second cluster has. More calls are timed, and the harness itself must catch that plant. | Stricter |
| `Scale`, `Scenario`, `Night`, `FullNight`, `SimLoop`, `ScriptedWorker` | New scenarios and measures, which are off in the old ones | As strict. The simulator now runs only at the newest level, which is no longer the released one. |

## Expected failures that moved

In each, the old form is fixed, by the right answer or by a refusal. The test now shows what is left, or is deleted.
Since b22d2ae0, no test that used to pass has been marked as expected to fail: each new `@KnownBug` is on a new test.

| Test | The old form | Where that must now pass | Verdict |
| --- | --- | --- | --- |
| `KnownContainBugsTest` (deleted) | A caught full heap, and later a wrapped overflow | `ContainedHeapTest.oneThatIsCaughtIsRefused`, `ContainProofTest.anOverflowThatAHandlerHasTurnedIntoSomethingElseIsRefused` | Stricter. The overflow must be refused, where the function's own reason or any error would do. |
| `SubmittedFolderTest.aProcessFindsAFileThatStayedOrEndsTheRun` | `cat`, and later a script that names the file | Rows of its table of refusals | Stricter. What is left is a script that works out the name. |
| `KnownClientBugsTest`, forks in `main` | Arguments of 4 MB | `ClientMemoryTest` | Stricter. The old program, heap and answer are unchanged there. What is left is 2,000 arguments of 200 KB. That test may pass or fail, as before. |
| `KnownCopyBugsTest`, a late memo | An assignment in `main` | `LateValuesTest` | Stricter. The old form must be refused. What is left is a change to an array through a parameter. |
| `KnownCycleBugsTest` | A cycle through an override | `HiddenStateTest.soIsOneThatClosesThroughAnOverrideOrALambda` | Stricter. That cycle has one override and one lambda, where the old had two overrides, and must be refused. What is left is a cycle through stored objects. |

## The rest

The other files, and two planted bugs' patches, follow a new name, package, signature or visibility, and assert what they did.
Since b22d2ae0 these are `DemandTest`, `LeftBehindTest`, `HealthTest`, `KilledWorkersScenarioTest`, `RunDetailsTest`, `UnansweredClaimsTest`, `MendingTest`, `PastRunsTest`, `Upkeep` and `ScriptedBranches`.
The patches `census-misses-queue` and `census-overtakes-block` remove the same statements as before.

## Not read

New files, and hunks that only add lines, but for those of `Dealings`, `Oracle`, `Raft` and `Checker`. A search of the added lines found no new `@Disabled` or assumption in an existing test.
Helpers that are not named `*Test.java` or `*IT.java` and lie outside the folders above, such as `TestWorker`, and the Python tests.
The product's code, but for a few methods that a verdict rests on. Nobody checked for this page that the plants still apply and are caught.

## After the second whole run

Another model read these two, and ran nothing.

| Test | Change | Verdict |
| --- | --- | --- |
| `LibrariesOfVersionsTest` | It failed, since its library's cycle ran through overrides, which is now refused as a wrong answer. The cycle now runs through objects that a third class has made. | As strict. It rests on what is left of 12.10, so a full fix of that must give it another sign of a fresh library. |
| `ContainedFailuresTest` | It has 100 forgotten records, whose waits would outlast its limit if they added up. A second test stops at the first failed read. | As strict on waiting as before the fix. It checks a count where the product used to print each key. |
