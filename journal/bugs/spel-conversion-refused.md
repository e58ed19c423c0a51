# Spring's `getValue(Double.class)` was refused

**Found by** a tester (a model). The fix of [4.2](4.2-trust-by-name.md) caused it.

**How it showed.** An expression that converts its result was refused for a write to `ResolvableType.interfaces`.

**Cause and fix.** The list had that class's cache, but not its four lazy fields. With those listed, the script was refused for the shared conversion service, and then for the pointer that a `ConcurrentLinkedDeque` moves when it is read. Both are listed too.

**Test.** Only the tester's script shows it, since the build does not depend on Spring.
