# Calls and programs shared the JDK's tables of open jars

**Found by** a tester, which was a model. One call closed a jar under another, whose exception was saved, and an edited scenario was read from a jar that was still open.

**Cause.** The JDK has one table for `jar:` URLs and one for jars' file systems, for the whole JVM.

**Fix.** On a worker the first serves only the programs' own jars, and nobody is given one to close (`JarConnections`). A call sees only the file systems that it or its program's initializers opened (`JarFileSystems`).

**Test.** `OpenJarsTest`.

**Cost.** Each call opens an outside archive anew.
