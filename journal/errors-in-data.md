# An error in data is an outcome

**Problem.** One trade in 40,000 had malformed JSON. Its book caught the error, and plain Java finished, but the cluster's run died. Jackson's parse error is an `IOException`,
every `IOException` was a failure of circumstance, and a function that catches one of those fails anyway. The same went for an `AssertionError`. Nothing said why the `catch` was ignored.

**Design.** Such an exception is saved if its attempt has used only memory, which `OutsideUse` records as the attempt runs.

| Use | Where it is seen |
| --- | --- |
| Opening, testing or changing a file, the network, a process, standard input | The reports that the patched JDK already made |
| Writing to a file or a socket that was opened earlier | A new report before each native method of the JDK's I/O that is not listed as harmless |
| JNI and JDBC | The check that was already woven in before such calls |
| A foreign function | Its downcall handle |
| Comparing `System.currentTimeMillis` with a number | `ClockFlow` already found these. A deadline that ends in an `IOException` is a timeout. |
| Any of these on a thread that the call has given work | One marker for each program, which counts against every attempt that has used threads, caches or calls meanwhile |

An attempt walks its stack only until its first use is recorded. The worker's own threads are told apart without a walk.

| Option | Verdict |
| --- | --- |
| Go by the class that raised the exception, as for passing faults | Rejected. A program that tests for a file and throws its own `IOException` would have that saved. It stays as a veto, for failed reads of the program's own jars. |
| Report native reads too | Rejected before it was built. Classes and resources are read by whichever call comes first, so one bad trade would end the night or not by chance. And a report between the JDK's `seek` and `read` of a jar can load a class from that jar. |
| Count every use, and run the body again to see whether it still makes one | Rejected, since it repeats a body's effects. |
| Mark the exception's object | Rejected. A static exception would keep its mark for an attempt that did use a file. |
| Apply the rule to `acceptFirstAnswer` functions | Rejected. Their outcome is kept for good, and they have declared that it depends on the outside. |

**What failed.** With all that in place and its tests passing, the JSON program still died. Jackson's exception holds its parser, which stays behind, and an exception that lacks a field is refused
if its package could read that by serialization. The package calls a `writeObject`, but it is the JSON generator's. A library's own method of that name no longer counts.

**Limits.** A call that has made a temporary file and then meets bad data still fails its callers, who are now told why. A library's call of a native method in another package is not woven, and nor is a call of one by reflection.
A deadline that is worked out from two readings of the clock is a stopwatch, as [before](bugs/2.4-fallback-saved.md).

**Tests.** `BadDataTest` has ten kinds of error and Jackson's, which are caught as in plain Java, and nine uses of the outside that are not.
