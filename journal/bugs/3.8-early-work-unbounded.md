# 3.8: work done early had no bound in bytes

Found by independent testers, which were models, at ca269c89 (`programs/look-ahead-fills-heap`, `map-items-fill-heap`, `calls/early-results`).

**How it showed.** Programs that plain Java runs in little memory ended in `OutOfMemoryError`, in `main` and on workers.

**Cause.** A pass counted its objects and not their bytes, results were counted only if they were there during the pass, and `main` added helpers up to a number.

**Fix.** A pass ends once its arrays take 32 MB, and quietly if memory runs out. Results that come early are counted as they arrive, and dropped beyond 32 MB, since they are saved (`EarlyResults`).
`main` adds helpers only while half of the heap that was free at the map's start still is, and an item that runs out of memory on trial runs again in order.

**Tests.** `RunningAheadTest`, kind `memory`.

**Cost.** A dropped result is fetched again when it is reached. A loop that makes 8 MB in each turn has about four calls under way.
