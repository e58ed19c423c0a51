# A cache with weak keys was keyed by `equals`

**Found by** a tester (a model) who was set on [the check of shared caches](coarse-key-still-passes.md), which caused it.

**How it showed.** One call asked for two curves that are equal by name, and got the first one's value for both.

**Cause.** Guava and Caffeine compare weak keys by identity. The tables that we keep beside a cache were plain hash maps, and answered before the library saw the key.

**Fix.** For such a cache, `CacheLedger.tagOf` wraps each key in a weak reference that goes by identity.

**Test.** The probe `weakKeys` of `BarrierTest` printed `[true true, true true]` before the fix.
