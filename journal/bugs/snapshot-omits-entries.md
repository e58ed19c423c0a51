# Empty folders and manifest-only jars do not reach workers

Found by a tester, which was a model. **It is open.**

**How it shows.** In a function, `getResource` gives null for an empty folder on the class path. A function that reads the class path's manifests misses a jar that has nothing else. The wrong answer is saved.

**Cause.** `ClassPath.list` records only files, and `ClassPath.read` drops a library that has no payload.

**Test.** `KnownClientBugsTest.aFunctionFindsAnEmptyFolder`, which is expected to fail.
