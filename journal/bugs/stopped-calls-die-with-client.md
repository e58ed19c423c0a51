# A map that writes files ended when its client was killed

**How it showed.** Each item of a `Cluster.map` wrote a file. The client was killed after the third, and no more were written, although accepted calls are to go on.

**Cause.** The leader [gave turns](absent-client-loses-order.md) only to calls that stopped after their client had gone. A call that writes a file stops at once, so all had been answered as stopped, and only the client still knew of them.

Only the last option was built.

| Option | Verdict |
| --- | --- |
| Answer that a call has stopped, and keep a copy | A copy that outlives its replacement, as across a change of leader, would write its file again after the later ones. |
| Hold the answer back until the call is due | The map still ends if the client dies between that answer and its resending, which is most of the time for short calls. |
| Let the leader give turns by itself | A return may rest on an assumption that only the client can confirm. |
| **Keep the call until the client says that it has reached it** | Chosen. |

The client sends `Reached` whenever it waits for an item, and every 200 ms. The leader keeps the stopped calls of a map that it has heard of (`KeptCalls`), and deals each in its turn under its own ticket, so a turn needs no new job.
If the client goes, they become `StoppedCalls`. After 10 seconds with no word of the map, or beyond 65,536 calls, they are answered as before.
Kept calls can fill the client's window, so such a map never blocks on that while it holds them, and they raise the run's limit, so that a corrected call is not refused. The added messages were not timed.

**In `main` and in Python** (stopped-calls-end-with-main). These took their stopped calls back. They now send `Reached` too, but only for a function whose code shows a change of a file, so other maps pay nothing.
Kept calls can fill the window, so the call that is due never waits for room. `OrphanedMapsTest` shows both, and its first test was an expected failure before.

**Tests.** `OutOfTurnTest.aMapThatWritesFilesGoesOnInOrderWithoutItsClient`, and two in `AbsentClientScenarioTest`. All three fail without the fix, and the first then stops at the third item.
