# Calls and programs shared the JDK's tables of open jars

**Found by** a tester, which was a model (bug 12.3).

**How it showed.** One call closed the `JarFile` of a resource's URL, and 138 of 200 others met "zip file closed". Calls that each opened their jar as a file system met `FileSystemAlreadyExistsException`. Both fallbacks were saved.
A program that found the file system open, by another program, read it with no record, and was served a stale result after an edit.

**Cause.** The JDK keeps one table of each for the whole worker.

**Fix.**

- `JarConnections` leaves the shared jar only for streams from programs' own jars. Whoever asks for the `JarFile` gets a new one. That covers `URLClassLoader.close` too. Turning the cache off altogether would open a jar for each resource.
- `JarFileSystems` gives each call its own table. It also sees what its program's initializers have opened, and what calls that used a cache have left open, since static state may hold those. Closing one of them is refused.
- A `FileSystemNotFoundException` that leaves a call is not saved, since its caller may have the jar open.

**Other tables.** Two more were found by reading. The cache of URLs kept an archive outside the program open for good, so a new edition of a first answer read the old content. `ZipFile` shares open files too, so an undeclared read passed unreported while another call had the file open. Both are fixed.

**Tests.** `OpenJarsTest`, which passes. It has not been run without the fix, and the tester's three cases have not been rerun by the fix's author.

**Cost.** A call that opens its jar as a file system and leaves it open now reads the jar's index each time.

This fix had [a bug of its own](callee-misses-open-jar.md).
