# The cache of woven classes was off, and `main` lost its file systems

**Found by** `MachineInputsTest` in the whole suite, before it was released. `main` could not find a `FileSystemProvider` that the program's jar lists.

**Cause.** `ProgramCache` tells builds apart by the jars of three of our classes, and one of them was `Guard`. On the patched JDK that class is in `java.base`, so its location is a `jrt:` URI. That had two effects.

- To make a `Path` of it, the JDK loads its file system providers, once for the whole JVM. That happened before the program's loader was in place.
- The location was no jar, so the cache was silently off for `run` and for workers. Every process wove every library class again. This is the likely reason why VaR had [become slower](../a-short-run.md).

**Fix.** It names `WriteChecks`, which stays in the guard's jar, and the test for another file system is gone. The unit tests had run on the plain JDK, where both classes are in that jar.
