# 8.3: a change of leader falsified reports, and drained workers were lost

**Found by** independent testers, which were models, at ca269c89. C36 and C37 come from our own journal and manual.

**How it showed.** After the control leader restarted, a killed worker was no longer listed and `health` said healthy. The rate behind the time left was several times
the true one. A run's table lacked about 100 of 700 executions and showed 29% of duplicates, and its log was empty. Three of four idle workers that got SIGTERM were listed as lost.

**Causes, and what replaced them.**

| What was wrong | Now |
| --- | --- |
| Lost workers were in one leader's memory, and no leader missed a worker that went with the last. | The control log has the present and the lost workers. |
| A drain was noticed only if a check every 100 ms saw a report of no slots. | That report is noted as it arrives, and a hub repeats it to the next leader. |
| Only totals were recorded, and a new leader took the larger of those and its own. | Each worker's rows are recorded, and so is the log. |
| A worker that forgot a run and heard of it again counted from nothing, and those figures were taken for old ones. | Its figures carry a series number. |
| A new leader dealt unfinished jobs whole, which counted as requests. | Which calls are answered is recorded each second. |
| The jump from the recorded count to the true one went into the rate. | The rate is recorded. A new leader shows it for 3 seconds, and then goes on from it. |
| A run's time was the new leader's clock less the old one's. | Durations are recorded, and the client says its run's age. The start is dated by a majority of the clocks. |
| A new leader answered `status` before any coordinator had reported, and called them all down (C36). | It waits until a majority have reported and the rest have failed to link, or for 2 seconds. |
| Keys that moved to a new stripe counted twice in `status` and `forget` (C37). | `MovedKeys` counts the old copies, which fill the start of the log, and `forget` leaves them out. |
| `busy_share` counted the time of workers that came after the start, but not their slots (C36). | It counts neither. I could not check that this was the cause of the 1.007 that was once seen. |

**A trap.** Workers are named after their process ids by default. So once present workers are in the log, restarting the whole cluster would list every one as lost.
A leader therefore misses its predecessor's workers only if some hub or worker has outlasted that predecessor.

**Tests.** `ReportsScenarioTest` has a test for each cause on a made-up clock, and the eight that could run against the old code for a fault of its own failed. For example, the table was
`[light 60, heavy 21]` in place of `[heavy 121, light 60]`, and the rate 31 in place of 10. `GainStripesTest.keysThatHaveMovedAreCountedOnce` counted 1,077 results in place of 710.
`RunDetailsTest` reads the earlier form of a run's details, and `ReleasedFolderTest` opens both releases' folders. The series number and the client's age have tests that need
the new messages, so I did not see those fail. `busy_share` has none.

**Cost.** The control log has format 4, which adds two kinds of change and reads formats 2 and 3. A run with unfinished calls is written each second in place of every 5, at no more than about 100 KB a second.
Each member keeps up to 32 MB of rows and logs, beyond which the oldest runs keep only their totals. After stripes are gained, an old shard's leader reads the older part of its log once, in the background.

**What is left.**

- What a worker did in about the last second is missing from the table if it dies together with the leader, and what is printed while there is no leader is not in the log.
- The few calls that were under way when a leader was lost are dealt again, and count as requests.
- A detached run's time leaves out the time without a leader.
- A first answer whose key has moved counts twice again once a forgetting has copied it to the end of the old shard's log.
- Each worker's JVM still prints `2 compiler directives added`. It is true, and the flag that silences it also silences the JVM's own errors.
