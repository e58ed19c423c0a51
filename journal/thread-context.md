# Branches and thread-locals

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

It does not cover a thread-local that a library sets for its caller, or an initial value that is changed in place. Both would need
the reads to be hooked too, and the function to be run again when a branch reads what its parent touched.
