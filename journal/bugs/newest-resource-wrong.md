# A resource's time was that of the worker's copy

**Found by** a tester model. A function took the newest file of a class path's folder by `lastModified`, and saved another file's quotes.

**Cause.** A snapshot drops the times, so that a rebuild changes no key. Any attribute of the copy could be read.

**Fix.** `CopiedFiles` refuses the program's own code when it asks for such a file's times. Carrying them would make every rebuild run such calls again. Libraries may still ask, since they do so to decide whether to load a file again.

**Open.** The attributes that `Files.find` and `Files.walkFileTree` hand to the program have the copy's times, and so does a library that asks on its behalf. The JDK reads them for its own ends there, and they no longer know their file. `JarEntry.getTime` is stale after a rebuild that changes no content.

**Tests.** `CopiedFilesTest`, whose `aVisitorGetsNoWrongTime` is expected to fail.
