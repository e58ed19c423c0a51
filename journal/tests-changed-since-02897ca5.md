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
