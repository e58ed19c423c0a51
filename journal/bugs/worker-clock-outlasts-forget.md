# A worker's clock decided what outlasts a `forget`

**Found by** the model that fixed [11.6](11.6-dependants.md). With a worker an hour ahead, a `forget` freed a draw and kept its parent. With one behind, a young random parent got a second result.

**Cause.** A result is freed by its shard's date, but its parents carried the date that its worker gave it.

**Fix.** A worker only proposes that date. The shard's leader replaces one that is after its own time, or over 5 seconds before it. The worker is then answered as if it had lost to another value. A copy of a first answer keeps its date.

| Rejected | Fault |
| --- | --- |
| To send the control leader's time to hubs, workers and their children | It needs three new messages, and each stripe has a time of its own. |
| To have the shard date every draw | Each would be read back and sent down whole. |

**Tests.** Two in `WrongClockTest`, and `OriginsTest`.

**Cost.** A result that has drawn is one byte longer, and its leader reads the clock for it. An entry with a replaced date is read back before it is answered.
