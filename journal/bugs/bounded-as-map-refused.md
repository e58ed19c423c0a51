# A static field that held a bounded Caffeine cache's `asMap()` was refused

**Found by** a tester (a model) who was set on [the check of shared caches](coarse-key-still-passes.md).

**How it showed.** `computeIfAbsent` on it "changes the static state".

**Cause.** That map is a generated subclass of the listed class. It was marked as a cache only when a listed wrapper led to it.

**Fix.** A library's own subclass of a listed container is a container.

**Test.** The probe `boundedView` of `BarrierTest` printed `[refused]` before the fix.
