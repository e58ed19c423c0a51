# One method decides each use of the outside

A worker used to imitate one machine for functions that asked about files or changed them. It saved assumptions, repeated bodies, told logs from reports and fenced late copies.
Each round of testers (models) found a new wrong answer in it: [late copies](bugs/late-copy-changes-files.md), [appends](bugs/12.8-appends.md), [corrected calls](bugs/4.7-corrected-calls.md). Two of the open bugs had no fix at all.

Now `Outside.verdict` takes a `Use` and a `Party`, and allows or refuses. `Outside.refusal` has all the wording. The commit that did this added 914 lines and removed 4,644, tests included.

## Who asks

| Question | Options | Choice |
| --- | --- | --- |
| How far does a listing reach? | Only the nearest frame, as before; any frame on the stack; up to the authors' first frame | The last. With the first, a listed class could not use Commons IO. With the second, a `toString` that it calls could read a file into an answer. |
| When is an open file judged? | At each read and write; when it is opened | When it is opened. Only a first answer or a listed class can open one, and no value can carry it away. A first answer's threads may so read its process's output. |
| Is loading a native library a use? | Only calls are; both are | Both. `try { System.loadLibrary(...) } catch` asks whether a file exists. The price is that a first answer must load its library in its body, or list the loader. |
| May a first answer read a pipe or standard input? | Yes, like a file; no | No, since each of two runs would get a part. |
| Is a listed class's caught I/O error a passing fault? | Yes; no | No. Its author has promised that no answer depends on it, as with a logger. One that it throws is still never saved. |

## What the questions had also carried

Three other things travelled as assumptions, and needed new homes.

- **A thread's name** is refused. So is its id in the authors' code. The JDK reads the id at each draw of `ThreadLocalRandom`, so that is judged where it is called, and not in the JDK.
- **Security properties** cannot be listed in Java. The caller now sends a digest of each that the JDK's `java.security` names, also in its comments. A direct read of any other is refused.
- **A jar's file system** may be open in `main` and not on the worker. Opening it at each miss would be a silent guess, and refusing each miss would break the common `catch (FileSystemNotFoundException e) { newFileSystem(...) }`. So a miss is refused only if the body ends without opening the jar.

## Native methods

Wildcards such as `sun/nio/(fs|ch).*` said which native methods need no report. `natives.txt` now has each by name, a test fails for a missing one, and a newer JDK's unknown method is refused.
Reading the names showed what the wildcards had hidden: reverse look-ups, `isReachable`, watch services, extended attributes, `ProcessHandle.of`, a thread's CPU time, and `getAllStackTraces`.
Questions about files moved from eight public methods of `Files` down to `access` and `stat`, which also caught `isSameFile`, `toRealPath` and `checkAccess`.

A program's own native method is judged at its woven call sites, in reflection, and when the JVM links it. That leaves a gap: a call through an interface, after a first answer has linked the method.
Wrapping the method would close it, but needs a new name for the native one, and libraries that call `RegisterNatives` know only the old. `NativeCallsTest` shows the gap.

## Wrong guesses

- The missed jar was first refused when the call's inputs were released. The outcome had been made by then, and the test printed `none`.
- Spoiling the program was to keep an initializer's miss from later calls. A program is loaded afresh only after 5 seconds, so the second call succeeded. The refusal is now kept with the program.
- The JVM's own class loader tests for files when Knotwork's class path has a folder. That was refused as the function's question, until a test of providers showed it.
- A refusal that a library had wrapped reached `main` as the wrapper, such as SQLite's `SQLException`, which `main` could catch as its own. The call now ends in the refusal itself.

## Tests whose meaning changed

`OutsideTest` runs each row of `cases/outside.txt` from own code, a handler, a library, a `map`, a listed class, a first answer and its callee. One row of each kind also runs from an initializer, a thread and a client's lambda.

| Test | Change |
| --- | --- |
| `AppendsTest`, `RepeatedChangesTest`, `FilesInOrderTest`, `ScratchFilesTest`, `FileInputsTest`, `CorrectedCallsTest`, `CheckingRunsTest`, `KnownInputBugsTest` | Dropped with their subject. Each deed of their programs is a refused row. The test of a logger's file is now in `LoggersTest`. |
| `LateCopiesTest` | The tests of the fence are dropped. One stays: the first value stands, and a stopped copy's processes end. |
| `InputsTest` | Stopwatches, appends and scratch files are refused. The notice about the clock is gone. The class that loads a native library is listed. |
| `MachineInputsTest` | A thread's name is refused. A library that acts on the worker is refused for the deed, and not for what it was told. |
| `OpenJarsTest` | A call no longer finds the file system that `main` has opened, and an initializer may not do without one. Both are refused. |
| `InputFilesTest` | No function writes a file, so `submit` no longer keeps an absolute path for one that might. |
