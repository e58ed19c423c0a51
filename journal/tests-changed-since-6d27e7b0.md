# Tests that have changed since 6d27e7b0

A tester (a model), which wrote none of these changes, read each hunk that lost or changed a line, up to commit 2425493d, and in the last fixes just before they landed. It ran none of the tests.

    git diff -M --diff-filter=MDR 6d27e7b0 HEAD -- '*Test.java' '*IT.java' verify/faults verify/sim verify/suite verify/tests/src/test/resources

## Weaker, or narrower

| Test | What changed | Verdict |
| --- | --- | --- |
| `ClusterMapTest.aMapThatHasFailedLeavesNoCallsToRun` | Its items wait for ever, where they took 200 ms. | **In doubt.** Items that never end keep their slots, so fewer than 300 begin whether or not the rest are withdrawn. It is as strict only if the client would then hang. |
| `SectionScenarioTest` | It expects `RepeatShards`. | As strict at level 2. **No scenario has the message of level 1.** |
| `Injector`, the fault `forget` (before b22d2ae0) | Only the first under load frees first answers, and its cut must lie before every open run. | As strict in the default round, which has one, and the cut is now checked. **Narrower with `--seconds`:** no cut falls among the load's first answers, which is where `record/freed-answer-mixes-call` lies. |
| `Abreast.java`, for `RunningAheadTest` | Its 14 shapes run one after another. | The same verdicts and the same limit, **under less load.** The old form could starve a sound product, since each shape keeps a slot. But its overlap is what showed bug 18.1, which only `StoppedMapsTest` now guards. |
| `stages.txt` | Eleven classes have cores of their own. | No assertion or limit changed, and they now get the flags that ship. **They no longer meet a crowded machine.** |
| `LibrariesOfVersionsTest` | Its function no longer closes a library's pool, or initializes a class under a scoped value. | **Narrower, with the product.** Both are now refused. The test no longer shows that a new version gets a library's static state anew by those two signs. |
| `FrozenLevelsTest`, `levels/1.txt` | Classes have moved. The file was overwritten in b22d2ae0, and is now the release's again. | As strict for messages and formats. The three lines of edition 2 bind nothing at edition 3, as the test always had it. |

## Changed on purpose, and as strict or stricter

| Test | What changed | Verdict |
| --- | --- | --- |
| `AdmissionLimitsTest` | A lone run beside busy slots is accepted at 47 s of work, where it was at 150. | The old line asserted bug 19.1. That size must now be refused, and still be accepted beside idle slots. |
| `CatalogTest` | Three revisions stay, where two did. Pruning has moved. | As strict. Each list is still exact. |
| `OutsideAuthorityTest` | Its nodes have a DNS name. | Stricter. The two bare subjects that got in are now rows that must be refused. |
| `SharesScenarioTest` | The bad name has a line break, and not a space. | As strict, since spaces are now allowed. |
| `WireTest` | A submit's bytes are written without their header and checksum. For a time it left out `RepeatShard`. | As strict since baed6e6a, which tests each message at the last level that has it. The released bytes are still decoded whole. |
| `ProgramCodeTest.aMapThatIsUnderWayHonoursADrop` | The map must fail, where it had to give the new value. | As strict. The old form asserted the mix of bug 21.7. A later call must still get a new value. |
| `ContainedFailuresTest` | Reads never end, and all three are begun. | As strict. No record may be waited for, where one could be. |
| `HungryCallsTest` | Gates make three calls overlap. | Stricter. The first run must fill the heap, where five tries could pass without that. |
| `LoneClaimsTest` | It sweeps in slices. | Stricter. It also counts the keys. |
| `ContainProofTest` | The function first fills a heap, so that only a child process sees what it reads. | As strict, with the same three answers. |
| `LateValuesTest` | Two rows expect an error at the call, and not at `close`. | Stricter. A new row keeps the error at `close`. |
| `ClientRefsTest` | `disconnect` must throw. | Stricter |
| `SubmittedFolderTest`, its `add` | The script works out the name. | As strict. With the name written out, the run now ends before the part that is tested. |
| `ClocksAndChanceTest` | An expected failure must now pass. | Stricter |
| `PermitLockTest`, `ArchitectureTest`, `ReleasedFolderTest`, `RepeatedArgumentsTest`, `PandasTest`, `SupervisorTest`, `SmallWorkerTest` | They have more cases, and the old ones go through a helper or a parameter. | As strict, or stricter |
| `BackupTest` | One cluster has a separate hub. | As strict |
| `RollingUpgradeTest` | `status` must name each build's edition. | Stricter |
| `Dealings` | A dropped call is excused only if a leader's list left its run out. | Stricter |
| `Checker`, `Faults`, `Call`, `second-commit-wins.patch` | P1 to P5 are judged up to a restore, which only the new second cluster has. More calls are timed, and the harness itself must catch that plant. | Stricter |
| `Scale`, `Scenario`, `Night`, `FullNight`, `SimLoop`, `ScriptedWorker` | New scenarios and measures, which are off in the old ones | As strict. The simulator now runs only at the newest level, which is no longer the released one. |

## Expected failures that moved

In each, the old form is fixed, and the test now shows what is left.

| Test | The old form | Where that must now pass |
| --- | --- | --- |
| `KnownContainBugsTest` (deleted) | A caught full heap, and later a wrapped overflow | `ContainedHeapTest.oneThatIsCaughtIsRefused`, `ContainProofTest.anOverflowThatAHandlerHasTurnedIntoSomethingElseIsRefused` |
| `SubmittedFolderTest.aProcessFindsAFileThatStayedOrEndsTheRun` | `cat`, and later a script that names the file | Rows of its table of refusals |
| `KnownClientBugsTest`, forks in `main` | Arguments of 4 MB | `ClientMemoryTest` |
| `KnownCopyBugsTest`, a late memo | An assignment in `main` | `LateValuesTest` |
| `KnownCycleBugsTest` | A cycle through an override | `HiddenStateTest.soIsOneThatClosesThroughAnOverrideOrALambda` |

## The rest

The other files, and two planted bugs' patches, follow a new name, package or signature, and assert what they did.

## Not read

New files, and hunks that only add lines, but for those of `Dealings`, `Oracle`, `Raft` and `Checker`. A search of the added lines found no new `@Disabled` or assumption in an existing test.
Helpers that are not named `*Test.java` or `*IT.java` and lie outside the folders above, such as `TestWorker`, and the Python tests.
