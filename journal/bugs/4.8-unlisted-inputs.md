# 4.8: Inputs that were not on a list came from the worker

**Found by** independent testers, which were models, at ca269c89. G15, G17 and G24 are from our own journal.

**How it showed.** Batches that were sized by the common pool or by the heap gave other sums. A thread was called "knot". With `jdk.xml.maxElementDepth` raised in `main`, a function still failed to parse, and that was saved.
`Security.setProperty` was passed over, and the locale `de_DEU` arrived as `de`.

**Cause.** `Source` listed what to watch, and all else passed. Every property that began with `java.`, `jdk.` or `sun.` counted as a description of the machine. A locale travelled as its language tag.

**Fix.** Two lists now say what is harmless, and the rest is checked.

| Input | Now |
| --- | --- |
| Any native method of the patched modules that is not listed in `NativesPatch` | It is refused. That covers the management beans, network interfaces, other processes and disk space with no entry for each. |
| Properties | Only those that every JVM sets to describe itself are the worker's for a library. Any other of the JDK's is the caller's if it is a number or a boolean, and is otherwise compared by digest. |
| A property that the JDK looks for and nobody has set | It is noted. Before, a result that was computed without it was served to a caller who had it. All of the JDK's share one entry, or they would not fit in a stamp. |
| The heap's size, the common pool's, `user.name` in a library, and `-ea` | They are the caller's, and are noted. |
| The thread's name, and security properties | They are [assumptions](4.7-files-by-name.md) that the caller checks. The JDK has no way to list security properties, and a name in the environment would load the program again for every thread. |
| `freeMemory` and `totalMemory` | They are refused in the authors' code. |
| A locale that its tag does not bring back | Its three parts travel. |

First answers must keep their keys, and a stamp is a digest of entries. So no old entry has changed for an environment that worked before, and new ones are left out when an old stamp of "every entry" is checked.

**Tests.** All of `MachineInputsTest` failed before: `false knot` for `true main`, 0 legs for 150, `pkcs12` twice, `root` for `ann`, and seven facts about the worker where refusals were expected.

**A trap.** The worker itself read the thread's name after every call, to see whether the thread could be used again. With a report in `getName`, that would have walked the stack each time. It now reads the field.

**Cost.** Users who differ in their heap, their name or `-ea` share no results once the program has read that, which Commons Lang's `SystemUtils` does for the name.
A function that reads its thread's name runs once for each name. A logger's `Thread.getName` walks the stack. A function whose JDK reads a property with other text than the worker's is refused, where it used to get the worker's.

## What is open

- G15: a library still gets the worker's `os.name`, `java.version`, home, working and temporary folders. It chooses native code and places to write by them, so the caller's values would break it, and a refusal would refuse Commons Lang. A library's initializer may look at the machine, and the rules for the clock and for loggers are as they were.
- What the JDK reads in one of its own initializers is the worker's, but for the properties listed in `Settings`. Modules named `jdk.*` are not patched, though the usual ways to their beans are.
- G17: the test of the order of enum keys is as it was.
- G24: `-ea` for single packages is not followed, and a program's providers of charsets, zones, file systems and protocols are still not installed.

We looked at G15 again, and wrote no code. Making the properties [assumptions](4.7-files-by-name.md) that the caller corrects would give a library that loads native code on first use the caller's system, and would run everything again for each working folder.
Refusing only a value that `main` has set would pass the test, and leave the usual case, in which two machines simply differ.

A third look, also with no code, weighed comparing only `user.home` and `user.dir`, and only outside initializers. Those differ on most clusters, so it would refuse each library that looks there for optional settings. It would also miss the libraries that keep them in a constant.
