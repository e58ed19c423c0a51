# Branches and thread-locals

*Partly superseded: a thread-local that is changed in place, or by a library, is now caught as [Lambdas on trial](lambdas-on-trial.md) describes.*

A pure function may set a `ThreadLocal`, or bind a `ScopedValue`, and read it in the lambda of a `map`. Plain Java runs the
lambda on the same thread. A worker ran most items on other threads, where they read the initial value, and would have saved
the wrong sum. This was found by reading the code.

| Option | Verdict |
| --- | --- |
| Copy the parent's thread-locals to each branch | No. A format or buffer that is kept for one thread would be shared by many. |
| Stay on the thread whenever it has any thread-local | No. The JDK, loggers and JSON libraries keep caches there, so ordinary programs would lose their parallelism. |
| Count it as a lock | No. A lock holder runs its callees itself, so the whole tree beneath would be serial. |
| Stay on the thread while the authors' own code has one set or bound | Chosen. The items take turns, and each callee is still an ordinary call. |

None was timed. A program that sets none pays one volatile read for each `map`.

That did not cover a thread-local that a library sets for its caller, or an initial value that is changed in place. Hooking the reads
too would have meant running the function again. Instead, a lambda stays on its thread if the flow analysis shows that it reads
such a variable. At first this caught every lambda that used Jackson, whose buffer pool hangs from a thread-local, so changes that a
library makes beneath one of its own are left out.
