# A source file or a Boot jar was not the program that Java runs

**Found by** testers, which were models (bug 12.6).

| How it showed | Cause | Fix |
| --- | --- | --- |
| A class that was loaded by name looked absent, and a fallback was saved. | Only Java's launcher compiles on demand. | The class of each source file that was not compiled is refused. |
| `main` wrote its report into the cache. | Compiled and packed classes had no origin. | Their code source in `main` is the source file or the Boot jar. |
| `LOADER_PATH` was ignored. | Only what is inside the jar is taken. | Such a setting is refused, and so is a `Class-Path` that leads somewhere. |
| A package's version was null. | A Boot jar's own classes travel as a folder. | That folder's manifest defines its packages. |
| An entry `./x.txt` could be read. | Java finds it, but opens `x.txt`. | It is refused. |
| An agent's change of a class was ignored. | Workers run what is on the disk. | An agent is refused, unless it is a known debugger, test tool or monitor, or the program lists it. |

**Options.** Compiling every source file beside the program would change the keys of first answers, and that folder may be a home.
An exception would not do in `main`, since `ResourceBundle` takes any for absence. So there the run ends.

**Tests.** `LaunchedProgramsTest`, each seen to fail without the fix.

**Cost.** `run` now asks its JVM for its flags. A new source file beside a program makes its functions that look up resources run again.

**Limits.** Boot's launcher gives a `nested:` URL where we give the jar's. An agent that attaches later is not seen.
