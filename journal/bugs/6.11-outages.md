# 6.11 Outages are counted wrongly, and a `Ref` that was read is lost

**Found by** independent testers, which were models, at ca269c89. C32 comes from our own journal, and the hang in `abort` from an earlier fixer's notes.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a rolling restart, `close` on a sound cluster did not wait. | Only a reply to a job ended an outage, and an idle client gets none. `cutOff` was refreshed only by the sweep. | `Opened` and any good reply end it, and clear `cutOff` at once. |
| Eight threads took 12 seconds each to fail. | The salts were asked for under a lock, and so was the program uploaded. | The salts are asked for outside it. `Publishing` fails those who waited behind an upload that an outage failed. |
| `status` failed at a hub that was cut off, although a majority was up. | The hub's refusal looked like the leader's. | It is a message of its own, `NoLeader`. The client tries the other addresses, and fails when none is left. |
| An upload failed a run after 12 seconds, though its calls wait (C32). | Uploads knew nothing of streams. | Uploads and salts wait while a patient stream is under way. |
| A `Ref` that had been read was gone after `close` and a full heap. | Its content was held softly. | In a `Cluster` it is held for as long as the `Ref`. Under `run` the session outlasts the program, so there it stays soft. |
| `run` hung after an `Error` on the client's loop. | The link is then neither open nor closed, so the goodbye that `abort` sent threw before anybody was woken. | `abort` sends nothing. |

**Tests.** `OutageTest`, `PublishingTest` and `ClientMemoryTest`. Without the fix the last printed "The connection to the cluster has been closed. Read a Ref that a call returned before closing it."
With the fixes taken out again, all seven of `OutageTest` failed, the last with "The link has not opened yet", and `PublishingTest` found that a waiter took its own turn.

**Paths not taken.** `Opened` does not restart the 12 seconds of an unaccepted call: a leader that can answer but not commit would then keep it waiting for ever.
Repeating a refused query for 12 seconds would have made `health` that slow to report a real outage.

**Cost.** A `Cluster` client that keeps many large `Ref`s which it has read now needs the heap for them. While a `map` is under way, another thread's upload waits out an outage too.
`close` still gives up after 12 seconds of a real outage, as promised.
