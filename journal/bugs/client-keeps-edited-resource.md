# An open client kept the old content of an edited resource

**Open. Found by** a tester, which was a model. A service's own JVM read the new file, and its calls the old one. It was seen once from Java and once from Python.

**Cause,** by reading. `Caller.ship` takes one snapshot for each loader, and `Rebuilds` notes only classes and jars.

**Test.** `KnownFileBugsTest`.
