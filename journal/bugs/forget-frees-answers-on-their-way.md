# `forget` freed the content of answers that were on their way

**Found by** two testers (models), who read the census and then showed it on real clusters in four ways.

**How it showed.** A map returned `Ref`s of old results while `forget` ran. With nothing slow, 6 of 5,000 could not be read. With a client at 100 Mbit/s, up to 658 of 1,000 could not.
Beside that, a `run` that was paused for 12 of its 15 seconds was shut out.

**Cause.** The [census](../census.md) assumes that its messages follow all earlier ones on a link. Two later changes kept answers back: a block that gathers them until the end of a turn, at hubs and at the control leader,
and the queue for a slow client. The worker had dropped those names, and the client did not have them yet. And the census waited for a lost client only while its run was open, which for a run with no calls is 5 seconds.

**Fix.**

- A hub sends its blocks before it answers a round.
- At both rounds and at the decision, the control leader sends its blocks and counts the names in all waiting answers.
- It also counts every answer that reaches it during a census, as it arrives. So it does not matter where that answer waits afterwards.
- The census waits for a client for as long as the run's state says that it is awaited.

The other places where servers keep messages were read. Tasks there are also held by their job or their lender, and a failure that names content is never withheld.

**Not chosen.** Servers could track carriers by weak references, as workers do, which would cover any queue. But an idle coordinator may never collect garbage, and forcing a collection stops a heap of 8 GB.
Pinning all that a run has been answered would let one lasting client keep everything. So a new queue at a server, which holds answers from before a census until after it, must still report them. `CensusTaker` says so.

**Tests.** Three in `CensusScenarioTest`, each seen to fail without the fix: `anAnswerInTheSameFrameAsItsWorkersCountIsCounted`, `anAnswerThatWaitsForASlowClientIsCounted` and `noCensusSucceedsWhileAClientWithNoCallsIsStillAwaited`.
`aHubThatMissedTheEpochSavesNothingThenOrLater` took a census 8 seconds after a client's hub was lost, which is the second bug. It now waits 16.
The simulator's `answers-behind` at first missed these bugs. Its client shared a JVM with the workers, and so reported their names as its own. It also forgot only once every call was answered, and never paused.
Each process now reports only its own names (`AnswerNames`), and three plants take the fixes out. The queue was found by 3 seeds of 5, the paused client by 2 of 5, and the blocks by 13 of 100 with small answers. That last needed a slow link to a worker too.

**Cost.** One test of a field for each block of answers. Content is freed up to 10 seconds later after a client falls silent.
