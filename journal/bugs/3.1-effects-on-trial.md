# 3.1: a tried item wrote to a database, a socket or a stream, and did so again in order

Found by independent testers, which were models, at ca269c89 (`programs/sqlite-rows-twice`, `socket-written-twice`, `report-lines`, `clients/map-print-stream`, `run-set-out`, `map-reads-stream`; and G28 of our own journal).

**How it showed.** Four inserts left eight rows. A peer got six bookings for three, and files got lines twice.

**Cause.** A trial was stopped only at a list of effects. Whatever was not on it, and lay behind an object that is never marked, went through.

**Fix.** The list is turned round where that can be enforced.

- `NativesPatch` makes every native method of the JDK an effect, unless it is listed as harmless. That covers sockets, pipes, links, attributes and truncation without naming them.
- A buffer in front of a native would be filled before the stop, so `PrintStream`, `FileWriter`, `BufferedOutputStream` and the JDK's logger stop a trial at their entry. Only the two streams that Knotwork installs are exempt.
- A trial's scope remembers the last 64 file descriptors, streams and exceptions that it made, and may use only those. So an item can still read a file that it opened, and forgetting one only costs a stop.
- `TurnChecks` stops a trial before a call of a program's or a library's native method, or of JDBC. A lambda that reaches an object with native methods, a direct buffer or a memory segment is not tried at all.

More stops would have meant more errors in `main`, which could not put a stopped fork right and guessed from names which forks would be stopped. The guess (`ChangeForecast`) is deleted, and `main` tries no fork.
What keeps such code parallel is that running in order is now the defining loop itself (`InOrder`), whose frames looking ahead interprets like the program's. It needed a dozen lines in `LiveStack`, and worked at the first try.

**Tests.** `RunningAheadTest.composedProgramsGivePlainJavasValuesOutputAndEffects` composes 152 programs from a seed, and compares values, output and effects. `theCommonShapesStayParallel` guards the other side.

**Cost.** A lambda that logs, or calls native code, before its call is parallel only as far as looking ahead foresees its calls. A fork of `main` does its own computing on the parent's thread.

## Loggers, foreign functions and hidden natives

Three kinds were left, and `ItemTurnsTest` showed each. A Logback buffer got every line twice, a C library's generator lost draws, and a native method behind an abstract one ran on a helper thread.

**Fix.** The JDK's linker makes each downcall an effect. In `main`, `HiddenEffects` stops a trial where Logback or Log4j takes a line, and before any call that may arrive at a native method of the class that it names, of a supertype, or of a subtype in the same package.
Workers go without those two, since a function may repeat its effects anyway. The first try changed nothing: the JDK's `andThen` joins two filtered class transforms into one that needs both filters to pass.

**Cost.** A lambda of `main` that logs through those libraries is parallel only through looking ahead, even if it logs to the console. The first start of `main` on a machine reads every class that a loaded one calls.

**Left.** A native method is missed if it is called by method reference or reflection, or through a supertype in another package, unless the lambda captured its object. A logging library other than Logback, Log4j and the JDK's can repeat a buffered line.
