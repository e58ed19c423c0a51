# Stores in a cache by `putAll` or a method reference were not seen

**Found by** a tester (a model), as `cache-put-by-reference` and `cache-put-all-unseen`.

**How it showed.** `main` loaded overrides with `overrides.forEach(RATES::put)`, and a function gave 0.04 for 0.07. A function's `putAll` stayed on its worker, and changed another run's answer.

**Cause.** Stores were recognized where they were called, by six names.

**Fix.** They are checked [in the cache's own methods](coarse-key-still-passes.md). In `main` any put is a change. A function may put only a key that it has just missed.

**Tests.** The probes `overrides` and `preloadsACacheByReference` of `BarrierTest`. They were written after the fix, and only the tester's scripts were seen to fail.

**Cost.** A function that primes a cache with `put` is refused, and must use `get(key, loader)`.
