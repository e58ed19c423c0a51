# A client changed a library's table by reflection

**Found by** a tester, which was a model.

**How it showed.** A client opened an `ObjectMapper`'s table of deserializers, and put one in. The function used the worker's own table, and read an `Integer` where plain Java reads a `String`.

**Cause.** A library's listed caches are in no fingerprint, since a worker's are empty.

**Fix.** `OpenedMembers` looks for code of the authors' that a client can run, and that calls `setAccessible` or its like. A method is cleared only if it names the classes that it opens, and none is a library's. Otherwise each call that uses a library's static state is refused, with the line. Listing the class is the escape.

**Test.** `HiddenStateTest.aClientThatOpensALibrarysPrivateMembersIsRefused`, which printed `Integer` without the fix.

**Cost.** A general helper that opens any object's fields is refused too, even in a test class that merely lies in the client's folders.

## What remains, and what we tried

A client can still change a library's cache through public methods that no list names, or have a third library open it. Seeing that needs the write barrier.

| Attempt | Outcome |
| --- | --- |
| Have `Cluster.connect` attach an agent to its own JVM | JDK 25 answers "Can not attach to current VM" unless the JVM has a flag. |
| The same by another process | Not built. The barrier keeps its marks in compact object headers, which we found to be off by default and fixed at the start. It would also miss every write before `connect`. |
| Compare the caches' entries with a worker's | A worker has none until it has done the same work, and nothing says what work made an entry. |
| Refuse any client whose listed caches are not empty | It refuses every client that has read one JSON text. |

`knotwork run` sees all of these, and the error and the manual say so.
