# 6.8: `run` did not end a program as `java` does

**Found by** an independent tester (a model) at ca269c89, in three cases.

**How it showed.** A line was lost, with exit status 0, if its thread had been started from the common pool, from a virtual thread or by a chain of short threads. A shutdown hook that made a call printed nothing. A hook that called `Runtime.halt` hung for ever.

**Cause.** `run` imitated the JVM. It looked for live threads in a group of its own, in snapshots, and then closed the run and called `System.exit`, so hooks ran after the run had closed.

**Fix.** The imitation is gone. The command's own thread returns once `main` has started, and `System.exit` is the real one, so the JVM waits for threads, handles signals and runs hooks by its own rules.
The JDK has ten slots for hooks of its own, which run in order, and the program's hooks are all in slot 1. `Shutdown` takes slot 9, and so closes the run at the moment when plain Java would halt. `Runtime.halt` closes it first too, and runs no hook.
An ordinary hook would not do, since those all run at once. `RunCommand.reportEnding` is the one place that knows how the run ended. See also [ctrl-c-resumes-main](ctrl-c-resumes-main.md).

**Test.** `RunEndingTest` compares output and status with plain Java's for eight endings. Seven failed without the fix, each lacking at least the hook's line.

**Cost.** After Ctrl-C, the run is cancelled only when the program's hooks have ended. It uses a private method of `java.lang`, which the command opens already.

**Still open.** The status of an exit that is called by reflection reaches the shell, but the cluster is not told of it.
