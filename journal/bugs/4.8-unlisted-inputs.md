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

## Libraries and providers

That left G15, in which a library got the worker's `os.name`, Java version, and home, working and temporary folders. It also left the providers of G24.

| Option for G15 | Why not |
| --- | --- |
| Refuse the read | Commons Lang reads them all as it starts. |
| Make them [assumptions](4.7-files-by-name.md) that the caller corrects | Each such call would run twice, and a detached one could not be corrected. |
| Refuse only a value that `main` has set | It passes the test, and leaves the usual case, in which two machines simply differ. |
| Compare only the folders, and only outside initializers | It refuses each library that looks there for optional settings, and misses those that keep them in a constant. |

Three looks ended with no code, because a library that chooses native code needs the worker's values and one that reports them needs the caller's. What we had missed is that the first kind shows itself, when it acts.

| Input | Now |
| --- | --- |
| The Java version and vendor | They are the caller's, since [a call runs only on that JDK](9.1-jdk-update-differs.md). |
| The system, its separators and encodings, and the three folders | A library gets the caller's, also in a list of all properties and when it makes a relative name absolute (`MachineDescription`). They are noted in passing, so they set no first answers apart. |
| A library then loads native code for another system, or writes into a folder that the worker lacks | It is refused. The error names the class that was told, which gets the worker's values once it is listed in `META-INF/knotwork/caches`. |
| `sun.java.command` | It may hold secrets, so a library that asks for it by name is refused. |
| Providers of charsets, file systems, file types and URL protocols | A search that would have met one of the program's is refused (`InstalledProviders`). The JDK caches what it finds for the whole JVM, so installing them would leak into other programs. |
| Providers of zones | A listing or a failed search is refused if the program has one, or if the caller has another number of zones. Under `run`, Knotwork uses zones before the program is loaded, so `Launcher` registers the program's. |

**Tests.** Three more in `MachineInputsTest`, and each failed with its check taken out. The Strata example gives the same total with no edit.

**Cost.** Once a library has read the working folder, results are not shared between working folders. A run from another folder loads its program again on the workers.
A client on another system, or with a home folder that the workers lack, must list one class for a library that unpacks native code.

## Paths of code, and initializers

A second model tried 21 small programs on real libraries, from two working folders and as two users, on this build and on 17e28782. Strata, finmath, ojAlgo, Log4j and Logback still share their results. Commons Lang's `SystemUtils` no longer does. Both builds refuse sqlite-jdbc, JNA and Snappy.

| Input | Now |
| --- | --- |
| `java.home`, the class path, the library path and the JVM's tuning | A library gets the caller's, and that is noted. If it then reads or loads what they name, it is refused until its class is listed. |
| A scan of the class path | A jar with the caller's name, size and time may be read. Guava, Spring and ClassGraph get the worker's path, since they find the program through its loader. |
| A library's initializer asks a management bean or an unlisted native method | It is refused until its class is listed. Beans of the unpatched `jdk.management` are caught where they are handed out. |
| One file under a relative and an absolute name | The last fix had made two files of it, in the worker's folder and the caller's. Commons IO's `LockableFileWriter` showed that. It is refused, and listing the class gives one file again. |

Refusing these properties outright would refuse Commons Lang. **Cost.** A program that reads the class path, or lists all properties, shares no results between two places of its jar.

## What is open

- The rules for the clock and for loggers are as they were. The absolute name of a file that a function has made is the worker's.
- What the JDK reads in one of its own initializers is the worker's, but for the properties listed in `Settings`. Modules named `jdk.*` are not patched, though the usual ways to their beans are.
- G17: the test of the order of enum keys is as it was.
- G24: `-ea` for single packages is not followed.
