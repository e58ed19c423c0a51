# The wrong answers that the contract had left

The README had seven lines under "Wrong answers". One is [closed](native-methods-wrapped.md), three are narrower, and three stand. Four suspicions were tried, and three were new wrong answers: [a cache in a result](bugs/cache-in-a-result.md), [one binding for two runs](native-methods-wrapped.md#two-runs-shared-one-binding) and [an open folder](bugs/open-folder-escapes.md). So a suspicion from reading the code was right more often than not, and each took a few minutes to try.

`Identities.RULES` was not raised again, since no release has its present value.

## Times that the JDK or a cache has read

A hook on each of the JDK's readings would have to tell them from every timed wait. So the hooks are where a reading comes out.

| Way out | Decision |
| --- | --- |
| A `Calendar`'s text or serial form | Reported like its time. |
| A scheduled task's delay | Refused if the program asks. The JDK's queues ask at each task, so only a program's thread looks at its stack. |
| A `LogRecord`'s time | Allowed under a logger or a handler. To refuse all own code there, as for other uses, would have refused every custom formatter. |
| A cache's statistics and ages | `stats()` is a reading for `ClockFlow`, and its counts and rates are clean. A hook in `toString` would have refused logging them, which is their common use. |
| A serialized generator | `ObjectOutputStream` asks about each object's mark. |
| The century of `dd/MM/yy` | The one that a team would meet, since `47` turns from 1947 to 2047 during 2027. Results now hold for one year, and a date in the turning year is refused. The year does not bind a first answer, or each would be asked again in January. |

**What stands.** A function can give a logger a handler that writes to memory, and return the text with its times. The same `StreamHandler` is sound over `System.err`, and each logging library has its own such appenders. Nothing tells the two apart short of following the bytes.

## A submitted `main`

| Case | Decision |
| --- | --- |
| A file beside the jar | `submit` sends digests of the names in the jar's folder, as it does for the working folder. To fail every miss there would have left no remedy for a program that probes for a file which nobody has. |
| The same from a resource's URL | That lies in the worker's cache, so every miss there fails. |
| An absolute path made from `..` | The working folder already lay eight deep, for writes. A miss anywhere in the attempt's folder now fails. |
| A write through a link that stayed | Links have a kind of their own, and any use fails. |
| A process adds to a file that stayed | The output had only the new part, and `fetch` advised `--overwrite`, which would have lost the rest. The run now fails, and the file comes back under another name. An overwrite leaves the same trace, so it fails too. |

**What stands.** A process that reads a file which stayed finds none. No placeholder can be put there, since only digests of names leave the client. Refusing every process would refuse nearly every run, since the jar itself stays. Tracing the process's system calls would see it, and was not tried.

## A client's late values

A client's holder class has the same bug as its memoized supplier: the call initializes it on the worker, and the client does so later from a field that it has changed.

| Option | Verdict |
| --- | --- |
| Fill the client's supplier before the call | Wrong if the call does not use it. |
| Refuse the call if the client's code can assign what the supplier reads | An unused setter would refuse a sound program, and it misses a change inside a table. |
| Compare fingerprints at `close` | Chosen (`LateValues`). The error is late, as for a changed `Ref`. It is needless if the client used the value first and changed the field afterwards. |
| Have a worker compare the late values at `close` | Exact, and it would close the rest. It needs a task that compares and runs nothing. Not built. |

**What stands.** If the changed field's class was not initialized at the call, the client has no earlier digest of it.

## Those that stand

These were only reasoned about, and nothing was built.

- **Like `Ref`s.** Plain Java makes a new content at each call of `market()`, so two results are always two. To be exact, a worker would decode a content for each reader, which is the cost that a `Ref` exists to avoid. A refusal cannot be aimed either, since `==` sees one object and not the two ways by which it came.
- **Their first answer's key.** A second key can be made with the `Ref`'s objects kept apart. But that is also today's key of a call that passes a true copy, and a function that uses `indexOf` can tell the two. It would trade a second answer at an upgrade for a wrong one at any time.
- **12.10.** A walk that guesses at overrides [refuses Strata](bugs/12.10-library-cycles.md). The exact event is a read of a static field whose class is still being initialized, and only a check at each such read in every library would see it.
- **12.5.** Equal arguments must be one call. An `IdentityHashMap` could refuse a key that equals another, but it would need a second table by `equals`, and would refuse the visited sets of serializers.
