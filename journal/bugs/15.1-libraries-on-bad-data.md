# One bad record ended a run in many libraries

**Found by** a developer, a model, who tried 60 uses of the listed libraries, each on good and on bad data. A function threw, its caller caught, and the output was compared with plain Java's.
24 uses were refused on bad data. None gave a wrong answer. Strata's loaders, SQLite and Caffeine were not tried.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A static mapper's `convertValue`: "its value differs between JVMs" | The exception's transient parser leads to the mapper, whose caches fill differently on each JVM. | A library's transient field that leads to a changeable constant is left behind. Reading it is an error. |
| Any Jackson error in a program that also has Strata | Joda-Beans calls `findGetter`, so every lost field counted as readable without a check. | For a library's field that is not public, only handles made near that library count. |
| A message said "UNKNOWN" for `(StringReader)`, so the exception was refused. | The location keeps its text in a transient field. | The serial form carries a helper's transient strings. |
| Every error of the JDK's StAX reader | Its `Location` is an anonymous class of the JDK. | A record with the same answers stands in. |
| FreeMarker's errors | The message reads a `ThreadLocal` in the exception. | The value of the thread that threw becomes that of the caller's thread. |
| Woodstox, ICU's `CharacterProperties`, FreeMarker's `ParseException` | Unlisted caches and lazy fields | They are listed. |

A tester, which was a model, then found two more. XML with a Latin-1 byte was refused, since the JDK's exception holds a formatter until its message is asked for, which now comes first. A Protocol Buffers `Struct` was refused even on good data, for three caches that are now listed. `ListedLibrariesTest` has it.

**What it gives up.** A library that reads another library's hidden field through a method handle would see null where a field was left behind. No listed library does so.

**Cost.** Only a call that throws pays: a serial field is written twice. The old serial form is still read.

**Tests.** `BadDataTest`, whose case for `convertValue` was expected to fail and now passes.
