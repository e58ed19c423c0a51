# A plain loop went one call at a time although its calls had been foreseen

**How it showed.** `Books bump` filled 512 cores once, and was unfinished at 50 s against a bound of 20. On 32 workers it was idle for 17 s with nothing held on any worker, so the slow loop was in `main`.

**A wrong guess.** We suspected `Forecast`. But a thread that goes alone earns a pass by its second call, so rations cannot keep a long loop serial.

**Causes.** They were found by reading. The first best fits what was seen, but none was isolated on a large cluster. The first two gave a call that counted as foreseen and had no result, so it cost a round trip and led to no pass.

| Cause | Fix |
| --- | --- |
| Early results over 32 MB were dropped. In `main` their arguments counted too, and those were books of trades. | Such a call counts as unforeseen. The next pass asks again for as many as fit, by their known sizes, and those are always kept. |
| A result was let go at its first use. In `price(t, bump) - price(t, BASE)` the second use relied on the worker's cache. | A pass counts the uses of each call. |
| One slow call at the head held back all that lay beyond the window of 4,096. | A thread whose pass filled its window looks further while it waits: in a worker when that is short of calls, and in `main` when under 8,192 are unanswered. |
| A thread that was refused a pass had no second chance during that wait, however long. | It is woken again, and its wait pays for the pass. One whose own last pass started a call is not refused. |

**The hint** named the first call that a pass could not start. After `step = f(x)` that can be a `map` over `step`, whose items run side by side. It now names only a line at which the thread itself has waited alone,
and only if no other thread of that function on the worker has waited between its last three calls.

**`main`'s own speed.** With `delta` emptied, 45,744 calls with 9 million trades took 6.7 CPU-seconds of `main`'s thread, two thirds of it in passes. We blamed each pass for encoding again the half window that the last had found.
A call of 400 bytes or more is now found again by the identity of its arguments (`Sighting`), for as long as the thread does only what was foreseen. The thread still encodes each call that it reaches, and takes a result only by key. That gave only 6.1 s, in one run of each.
A third is the search for bulk, which weighs every trade of a mutable list at each call. It now weighs a record of primitives without reading it.

**Still open.** With the table's fixes alone, `bump` on 800 cores was full for 8 s and then used a quarter of the cores, with `main`'s thread 79 to 90% busy. It was unfinished at 32 s. `main` still encodes each call twice on one thread.

**Tests.** `LookaheadTest` has the repeats, the dropped results, the slow head and the single encoding. `PlainCallsTest` has the hint. The second chance has no test.
