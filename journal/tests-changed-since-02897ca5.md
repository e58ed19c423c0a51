# The tests that changed since 02897ca5

A model that wrote none of these changes judged each by reading. Later commits have had no such check.

## 02897ca5..69fdf75a

- SubmittedMainTest.outputThatCannotBeWritten...: as strict (gets a temporary folder).
- ParcelTest.aMangledListIsRefused...: as strict (new fields; same seed and 20,000 rounds).
- WireTest.aSubmitKeepsItsBytes: as strict (only the version byte and checksum differ).
- ContentTest.aStandInDecodes...: as strict (new argument).
- WorkingFolderTest.identitiesAreThoseOfTheWholeFolder: stricter (both kinds of folder are compared with a whole jar).
- JdkUpdatesTest, two tests: as strict (same assertions through a helper).
- CensusScenarioTest.aHubThatMissedTheEpoch...: TIMING CHANGED, 8 to 16 simulated seconds before the census, same assertions. Sound: a census at 8 s was the bug, and a new test forbids it.
- ReleasedFolderTest: stricter (two more releases, two more unfinished fixtures).
- RightsScenarioTest.withoutUsersAnyClientCancels...: stricter. The old one required bug 13.2; the permitted case stays and a refusal is added.
- SickNodeScenarioTest.aNewLeaderTakesNoOrderToDrain...: as strict (same results, read when durable, in the same simulated second).
- TriageTest: as strict (the helper names nobody in the old tests).
- RefusalTest: as strict (the future format is 5, not 4).
- ClientMemoryTest, the two aStreamOf... tests: LOAD CHANGED from an Iterable to an AbstractList; same sizes, heap and assertions. As strict: an Iterable now goes one by one and would pass trivially.
- DiscardedResultsTest: the forget half is as strict. The drop half is REVERSED as the rule for 11.6 requires; exact, with a control.
- DistributionIT: as strict (paths follow lib/version).
- KeptValuesIT: same assertions; an empty class path entry (the working folder) is dropped. The race that it met has its own test, WorkingFolderTest.whatVanishes.... As strict.
- LostChildrenTest, both: stricter (10 s limit).
- MapItemsTest.aBareIteratorIsReadAhead...: REPLACED. Stricter on the answer (plain Java's). Read-ahead of a bare iterator is no longer required; the changelog records that cost.
- SickNodesTest.aCallThatHangsOnOneWorkersMount...: same assertions and limits, but the FAULT CHANGED from a hung open for reading to one for appending. As strict for writes; NARROWER in that this test no longer covers a read that hangs.
- SubmitTest: as strict (one more -D property).
- KnownDropBugsTest (3 expected failures) -> DependantsTest: all now must pass. Namesake as strict; inherited name stricter; static cache as strict (forget without --first-answers, and the program has none).
- KnownFirstAnswerBugsTest (5 expected failures) -> OneFirstAnswerTest, DependantsTest: locale and diff as strict. THREE NOW ASSERT A REFUSAL (unused record twice, drop of a function never called). That is WEAKER: they required the kept answer, 100, and now require an error. They still forbid a second answer, and the rules for 11.5 and 11.6 allow the refusal.
- Only additions: LoggingTest, InputFilesTest, OutageTest, PageTest, PulseTest, KeyScenarioTest, SubmitScenarioTest, UserSharesTest, LeadershipTest, ArchitectureTest, ClusterMapTest. TestCluster is stricter (fails on a node's own restart).
- KnownFileBugsTest 11.3 -> LateCopiesTest: stricter (must pass, four forms, same 2 s of stability; the outer wait is 10 s, not 5, which cannot hide an overwrite). Mapped memory stays an expected failure.

## 69fdf75a..c9288a17

- LocalFailureScenarioTest, SickNodeScenarioTest: as strict (signatures).
- KnownTurnBugsTest 14.4 -> NeighbouringRunsTest: stricter (must pass, same 10 s, one more assertion).
- ForgetContentTest, LocksTest, HalfMadeCachesTest, ScratchFilesTest, ClusterMapTest, FileInputsTest, LeftoversTest: code unchanged, but MOVED TO THE TIMED STAGE, with cores of their own. The assertions are as strict; the CONDITIONS ARE EASIER, since they no longer meet other tests' load. That move has been undone.

## 9601cedf..86610194

- FirstAnswersTest (7 places), RestoreTest (2): stricter (same assertions, and the hold is asserted).
- GainStripesTest.anEmptyFirstStripe...: stricter (no shard may serve, in place of 2 of 4).
- FullDiskTest: stricter (all old assertions, and an upload at the reserve).
- KnownOperationsBugsTest 11.7, 13.2 -> LostPastTest: stricter (must pass). Its third test is unchanged in ExitInOutageTest.
- LogOracle: stricter (a new era fails it). That RECOVERING covers only what INTACT did is its author's word, and was not checked.

## The rest of c9288a17..5a6466e1

- KnownFileBugsTest.aCallSeesAResource... -> LaunchedProgramsTest.aCallIsRefusedAResource...: must pass now, but WEAKER: it required 200 and now requires a refusal. The stale answer is still forbidden.
- KnownLaunchBugsTest.aSourceProgramFindsAClassBesideIt... -> LaunchedProgramsTest.aSourceFileThatNoCodeNames...: likewise WEAKER, a refusal in place of plain Java's answer.
- KnownLaunchBugsTest.aSourceProgramFindsItsOwnFolder -> aSourceProgramFindsItsOwnFile: as strict (the location equals plain Java's).
- HungDiskTest: only how its temporary folder is passed. As strict.
- KnownLaunchBugsTest.assertionsForOneClass... -> assertionsForAClassOrAPackageHoldInFunctions: stricter (must pass, six sets of flags).
- Only additions: MajorityClockTest, CallsTest, KeptDataTest, VotingTest, ForgetTest, UpkeepTest, LateSettingsTest, OpenJarsTest.

Last commit covered: 5a6466e1.

## 5a6466e1..2f2f6088

A model that wrote none of these changes judged each by reading. It ran nothing. A star marks a test that was both added and changed in this range.

| Test or checker | Verdict | Reason |
| --- | --- | --- |
| `ContainersTest` * | **Weaker** | Deleted by 07346cb7, which undoes all of c52b3524: the fix in `RunQueues`, four commands' help and the journal's entries. Its title does not say so, and it looks like an accident. All of it has since been restored. |
| `NeighbouringRunsTest.aCallThatIsStuckInOneTimeZoneEndsInAnother` | **Weaker** | It had to pass, and was deleted with its fix (3f42a3a0). The README lists 14.4, but its expected failure covers only first answers. |
| `KnownInputBugsTest.aMapInMainThatWritesFiles...`, now `OrphanedMapsTest.inMain` | **Weaker** in time | It must pass now and checks the last write, but the map has 5 minutes to end where it had 10 seconds. |
| `KnownLaunchBugsTest.mainGetsANetworkSetting...`, now in `LateSettingsTest` | **Weaker** | It must pass now, but requires a refusal in place of plain Java's answer. |
| `KnownLaunchBugsTest.aCallFindsAResourceThatIsNew...`, now in `EditedResourcesTest` | **Weaker** | It must pass now, but requires a refusal in place of `true`. |
| `KnownFirstAnswerBugsTest.aFirstAnswerOutlastsAResource...` *, now in `OneFirstAnswerTest` | **Weaker** | It must pass now, but requires a refusal in place of the kept answer. |
| `KnownCopyBugsTest.aFunctionSeesTheOrderThatItsClientGaveAStaticMap`, now in `HiddenStateTest` | **Weaker** | It must pass now, but requires a refusal in place of plain Java's order. |
| `LateCopiesTest.aPausedWorkersCopyWritesNothingToMappedMemory` | **Weaker** in scope | It must pass now, but the call first makes the file anew. A new case requires a refusal for a file that the call has not made. |
| The simulator's `SlowAnswers` | **Weaker** in two checks | It now allows a call to run twice (P3), and excuses missing content of a result that was computed again. Its load is harder, and it has a new check after a pause. |
| `CallLimitTest.workOnOtherThreadsCounts` * | **Weaker** | Deleted with its fix (0105784b), and not kept as an expected failure. The README lists the bug. |
| `LostHubScenarioTest.aDeadHubIsListedForTwoMinutes` | Replaced because it required a bug | It required that a dead hub be forgotten. The two minutes are still tested for a hub that another replaces. |
| `MissedMemberScenarioTest.aMemberThatAnotherSeparateHubReachesIsNotMissed` | Replaced because it required a bug | It required 7.3. The new assertion is exact, and two cases are added. |
| `CallsTest.aSignpostGoesAheadOfEachCommitOfItsResult` | Replaced because it required a bug | It required a commit before its signpost was saved. Each message is now asserted exactly. |
| `FirstAnswerEditsTest`, the edit of `rates.txt` | Replaced because it required a bug | It required a second answer (11.5), and now a refusal that names the function. |
| `LastingAnswersTest`, the row for `data/spread.txt` | Replaced because it required a bug | It required a second answer. `OneFirstAnswerTest.anEditToAResourceDoesNotReplaceOne` takes its place. The other rows are the same. |
| `TriageTest.oneThatMostOfItsPeersFindStarved...` | Replaced because it required a bug | It required 21 accusers, though only a stripe of five watches. Both sides of the new threshold are tested. |
| `KnownScenarioBugsTest`, both, now in `LostHubScenarioTest` | As strict | The same faults, and they must pass. |
| `KnownCopyBugsTest`, three, now in `ReturnedObjectsTest` and `PythonValuesTest` | As strict | The same calls and answers, and they must pass. |
| `KnownLaunchBugsTest.aMissingLibraryWithABackslash...`, now in `ProgramFormsTest` | As strict | It must pass, for `submit` too. |
| `KnownFirstAnswerBugsTest`, the two on draws *, now in `DrawsTest` | As strict | The draws must still agree, and the tests must pass. |
| `KnownTurnBugsTest.theItemsOfAMapAppendInOrder` | As strict | The plain case must pass in `AppendsTest`. The expected failure keeps only items that read the clock. |
| `UnreachedLeaderTest` | As strict | The same 15 seconds, and it must pass. |
| `CopiedFilesTest` | As strict | The visitor's case allowed a refusal or the right answer. It now requires the refusal, and must pass. |
| `LostPastTest`, the hold on `forget` | Replaced because it required a bug | A held cluster's `forget` must now succeed. Its refusal was the bug, and a new test checks the effect. The other holds stay. |
| `OldFolderTest` | As strict | The same assertions. A copy of the marks takes the place of a real sync, which they could not observe. |
| `TestCluster.restart` and `restartHeld` | As strict | They assert a returned value where an exception told of the hold. |
| `KnownSimulatedBugsTest.shortCallsBeginAgainInTime` | As strict | It was an expected failure already, and has six more seeds. |
| `ExpectedFailureTest` | As strict | It no longer reads a file that is gone. |
| `AppendsTest.callsThatLogRunSideBySide` * | As strict | It reads the process's id in the call, and stops waiting if the run has died. The same assertions. |
| `BadDataTest`, `OwnClusterIT`, `StuckNodesTest`, `UserProgram`, `TenuresTest` *, `DiscardedResultsTest` * | As strict | Helpers, arguments or layout. One new expected failure in `BadDataTest` must now pass. |
| `FullDiskTest`, `GrowingParentsTest`, `PythonValuesTest` * | As strict | The same shapes and assertions, through helpers. |
| `DrawsTest` *, `HiddenStateTest` * | As strict | The same assertions on harder programs. |
| `UpkeepTest`, and the simulator's `Scenario`, `Upkeep`, `Body`, `Client` and `SimLink` | As strict | A new name, random shapes, and hooks that only `answers-behind` uses. The threshold is the same. |
| `verify/suite/stages.txt` | As strict | Seven classes are back among the others' load, and none is left out. |
| The fault run's `Nodes`, `Load`, `Call` and `Functions` | As strict | See below. |

**Expected failures.** No test that used to pass is now marked as one. The twelve new marks are on new tests: like-refs-share-content, view-read-twice, hook-closes-failed-run, gated-items-stay-together, forget-fills-low-disks, ref-decoded-for-each-item, worker-clock-outlasts-forget, stream-text-fills-heap, 11.3, 12.10 and 14.7 twice.

**`bin/faults --seed 669411431`**, without `--users`, has the same faults, load, limits and checker as at 02897ca5. Only `--users` sends the three new kinds of call. An operator's command gets the cluster's address from the environment, and a restart that is held still fails the run. Commit 040f7616 added a `drop --keep` after each `forget`, and 1c6f0db9 took it out, so a run of a commit between them was not the same.

Another model checked `RetentionTest`, which now tells a worker's restart by its process id. It is as strict for restarts. It no longer catches a program that is loaded again within one JVM, which now happens at each pass.

## 79b1ba6f..1fbcd17b

Another model, which wrote none of these, read each changed test. None that passed is now an expected failure, and `OrphanedMapsTest` has its 10 seconds again. All are as strict or stricter, but for these.

| Test | What is looser |
| --- | --- |
| `MapItemsTest.aViewThatMakesItsItemsIsMappedAheadOfItsConsumer` | It saw the reading ahead through an effect of `get`, which was the bug. It now takes a pure view, which must be ahead at some time. |
| `KnownSimulatedBugsTest` | Its expected failure may also pass. Seed 63 missed the 10 seconds on an earlier history, and seeds 1 to 120 all pass at 2456f27b. |
| `FullDiskTest.aForgetNeedsNoRoomForAllTheSmallRefsThatStay` | This new expected failure may also pass. |
