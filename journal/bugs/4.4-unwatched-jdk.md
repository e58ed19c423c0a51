# 4.4 Whole packages and hierarchies of the JDK, and some threads, were not watched

**Found by** independent testers, which were models, at ca269c89 (four cases in `programs/`), and by our own journal (G9).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A static `TimeZone` or `DateTimeFormatterBuilder` that `main` had changed was read as its initializer left it. | All of `java.time` and `sun.util` was exempt. | `trusted-jdk.txt` lists types. |
| A `Semaphore(2)` gave three permits. | Every synchronizer was exempt. | It is watched, and `Permits` counts what a function takes. One that keeps or adds a permit is refused. |
| A program's subclass of `Thread` had unwatched static fields. | A subclass inherited the exemption. | A field is judged by the class that declares it. |
| `Arrays.parallelSetAll` filled a static array unseen. | A thread with none of the program's frames could write anything. | Only the JDK's own threads may, and a pool's do not count. |
| A static format lost the zone that it had parsed. | It parsed on a clone. | A changed zone is written back to the original, where the barrier sees it. |
| Writes to a `MemorySegment` and to a `javax.naming.Binding` were unseen. | Neither had checks. | A segment, and the one that it is a slice of, is checked where the JDK asks whether it is read-only. Twelve more modules are patched. |
| An initializer of 7,000 stores wrote to another class's array. | Its checks were dropped when they did not fit. | It checks each object once, where it gets it. If even that does not fit, the class does not load. |

**A wrong guess.** At first a semaphore was simply watched. That refused a function which takes a permit and gives it back, and `DisturbanceTest` caught it on main.

**Tests.** Seven probes of `BarrierTest` for these were missed at ca269c89, and its test of `main`'s changes fails there too. `SharedWritesTest` has the large initializer.

**Cost.** A thread that a function starts may not use a static semaphore without `@Cache`. Each use of one by a function walks the stack. The longer build of the patched JDK was not measured.

**Later.** A channel, an inflater or a deflater now tells the barrier before native code fills a direct buffer. The probe `directBufferFilledByAChannel` was missed before that.
Four `jdk.*` modules whose objects a program may keep are patched too (charsets, the HTTP server, authentication and the DOM), with no test of their own.

**Generated classes and tools.** `ClassLoader.defineClass` and a lookup's `define` methods now weave the checks into what a program defines, and such a class's own static fields are watched too.
Every module of the JDK gets the write checks. Giving them the other patches as well failed, since those compute stack maps and cannot load the tools' classes. A buffer that is a view of a segment checks that segment.
`GeneratedClassesTest` has all of these. Only its case of a loader that fills a static array was seen to fail before.

Writing the patched JDK, which a machine does once, now takes 7.0, 7.4 and 8.6 seconds on three cores, against 4.5, 4.8 and 5.3 in alternating runs.

A static segment was compared with the caller's by its address, so a function that only read one was refused. It now counts by its bytes, and the same test failed without that.

Native code is not to be fixed.
