# A resource's time was that of the worker's copy

**Found by** a tester model. A function took the newest file of a class path's folder by `lastModified`, and saved another file's quotes.

**Cause.** A snapshot drops the times, so that a rebuild changes no key. Any attribute of the copy could be read.

**Fix.** `CopiedFiles` refuses the program's own code when it asks for such a file's times. Carrying them would make every rebuild run such calls again. Libraries may still ask, since they do so to decide whether to load a file again.

**Visitors and libraries** (visited-resource-time). The attributes that `Files.find` and `walkFileTree` hand out do not know their file. The JDK now reports each read of a time, and `CopiedFiles` knows a copy by its inode. A size may be read.
A library is refused if the method that the authors called takes a file or is named for a time. `JarEntry.getTime` is still stale after a rebuild that changes no content.

**Tests.** `CopiedFilesTest`. Its visitor was an expected failure before.
