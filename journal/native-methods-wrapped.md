# A native method reports for itself

**Problem.** A native method was judged at its woven call sites, in reflection, and when the JVM linked it. Once a first answer had linked it, an ordinary function could call it through an interface, and the result was saved.

| Option | Verdict |
| --- | --- |
| Weave every call site that could arrive at it | It misses the JDK's own, as in `IntStream.generate(feed)`, and must read all of a library at each start. |
| Wrap it under an overload of the same name, as the JDK's patch does | The JVM's search by name still works, but `RegisterNatives` finds no native method. JNA's direct mapping needs that. |
| Hand the JVM a stub of ours when it links | `RegisterNatives` does not link. Not built. |
| Give first answers a copy of the program of their own | It doubles the loading, and leaves their threads unwatched. Not built. |
| Wrap it under a prefix that the JVM knows | Chosen. |

**The wrong guess.** We had taken a prefix to need an agent on each worker's command line. JVM TI grants that one capability to a running JVM, and four calls through `java.lang.foreign` ask for it (`NativePrefix`). A worker makes them when it first loads an unlisted class with a native method.

So the call sites no longer report, and `NativeMethods` gives the method a body that does. A listed class is left as it is. Reflection still shows the method as native, and not the added one.

**Cost.** 1,503 small calls of zstd-jni's `compress` took 2.9 s before and 2.1 s after. That is one run of each, on a cold cluster with two cores, so it shows only that nothing got much worse. Both are slow, probably because each native call of a shipped entry walks the stack twice. Listing the class avoids the walks. To remember the verdict for such a class would too, and was not built.

Once JVM TI is in use, the JVM tells it of each switch of a virtual thread, for the rest of that worker's life. That was not measured. JNA itself was not shown to work, since its initializer asks about a file and is refused, as it was before.

**Tests.** `NativeCallsTest` calls one method in six ways, linked by name and by `RegisterNatives`. Its call through an interface was the known bug's test.

## Two runs shared one binding

This had been [suspected by reading](bugs/native-library-of-another-run.md). Two runs that both began in a worker's shared copy, before either had loaded its library, got 300 and 300 where plain Java gives 200 and 300.

| Option | Verdict |
| --- | --- |
| Spoil the shared copy at its first library | Each new task would make a new shared copy, and spoil that. |
| Spoil it at its second library | The same, for a program that needs two. |
| Spoil it at a further library, if a second run has asked for any | Chosen. The calls start again in copies of their runs' own. |

`NativeLibrariesTest.runsThatBeginTogetherEachGetTheirOwn` failed without it. Another suspicion was unfounded: a new first answer gets its callees computed again after their library is replaced. That now has a test too.
