# A limit on a call's own time

**Problem.** One trade whose solver never ends held a run for good, and nothing named the trade.

Only the chosen options were built, so nothing here is measured.

| Question | Chosen | Passed over |
| --- | --- | --- |
| How does the limit reach a worker? | It is an entry of the caller's environment, which no stamp includes. A failure is already shared only among callers with one environment, so another run starts the call again. | A field of the open run would need new messages, and a second rule for whose failure it is. The price of our way is that a worker loads the program once for each limit. |
| How is time counted? | Ten times a second, each call on a slot is charged the shorter of its step and the time since the last look. | A sum at the end of each step would cost every call a write. Sampling misses steps of under 100 ms in part, so a call may run over, but is never ended early. |
| How does it end? | It fails at once, and its thread is then stopped like any that nobody wants. | Throwing inside the thread gives no error if it is in native code, and would repeat what a cancel does about locks and caches. |
| Where do the arguments come from? | A thread of its own decodes another copy, and for `status` only when somebody asks. | Reading the call's own objects would race with it. |

**Tests.** `CallLimitTest`.

**Left out.** A call that waits for a socket or a lock is not charged. A run with a limit waits as long as it takes for a shared call that a run without one has begun.
