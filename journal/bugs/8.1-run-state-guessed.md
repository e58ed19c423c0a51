# 8.1: a run's state was guessed from its link

**Found by** independent testers, which were models, at ca269c89, in seven cases.

**How it showed.** A client that was killed after 4 of 1,000 calls had a run that was "finished, 4 of 4". `attach` exited with 0 for a run whose client was paused,
cut off or between two hubs, and `cancel` of such a run said "finished" and did nothing. A `call` that threw was finished. A program that exited with 0 while a call
was still waiting was cancelled.

**Cause.** The leader worked the state out from whether a hub had the client and whether a job was open. Only `run` ever reported a failure, by a query of its own.
The client's `Close` was never confirmed, and a hub sent the same message when a link broke. The only way to drop calls was to cancel the run.

**Fix.** One message, `Goodbye`, ends a run. It says how (finished, failed, cancelled or abandoned) and whether to drop the unfinished calls. The leader echoes it once it
is in the control log, and the client repeats it to each new hub and leader for up to 12 seconds. The query `failed` and the message `Departed` are gone.

- A run without a goodbye is detached and then abandoned, and can be cancelled in either state. A new leader knows which clients were connected, and waits for them.
- A session that is closed without an ending has failed, so a command that throws cannot be shown as finished.
- The end of `call --stream`'s input may mean that Python was killed, so the module sends a goodbye of its own: at `close`, or as the interpreter exits.
- `attach` exits with 0 only for a finished run, and goes on following if the run has reopened by its last question.

**Tests.** `RunStatesTest` tries `run`, `call`, `Cluster` and Python. Without the fix 11 of its 14 tests failed, which is all but the three that expect a plain finish.
`RunStateScenarioTest` has the times and the changes of leader on a made-up clock, and `RunEndpointTest` the repeats.
`RunScenarioTest.aNewLeaderFinishesTheJobsOfAClientThatIsGone` asserted the bug, a finished run with no goodbye, and now expects an abandoned one.

**What failed.** I first kept a run open for as long as its client was expected back. That also made censuses and workers wait 15 seconds in place of 5, and
`CensusScenarioTest` failed. What a run is shown as is now apart from how long it is dealt.

**A choice.** `Cluster.close` runs before an exception leaves `main`, so it cannot know whether the program will fail. Clearing a failure when a later call succeeds
would be another guess. So the rule is plain: such a run is failed if any of its calls threw.

**Cost.** Closing a run waits for one write of the control log, and for up to 12 seconds in an outage (`disconnect`: 1). Opening one adds a lazy write.
The wire protocol changed. Details that earlier releases stored are read into the new form.

**What is left.** A Java client's own failure has [a later fix](failed-client-shown-finished.md). A Python script that
calls `sys.exit(1)` outside a `with` is shown as finished. A program that calls `exit` by reflection has a status that `run` cannot see, and is shown as abandoned.
A cancel was forgotten after 300 more runs, which has [a later fix](cancel-forgotten.md) too.
