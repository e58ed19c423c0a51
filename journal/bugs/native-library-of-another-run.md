# A run got the native library that another had loaded

**Found by** a tester, which was a model, in the [first fix](native-library-replaced.md) for replaced libraries. The last row was found by a new test, whose library had the name of an earlier test's.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a run with `v1.so`, a run with `v2.so` got 200 where plain Java gives 300, and that was saved. | Runs shared one copy of the program, and the JVM binds a native method for good. | Once a copy has loaded a library from outside its jars, each run gets a copy of its own, as for `@Cache`. |
| A new first answer came of a library that had been replaced. | A first answer's libraries were not followed at all. | The same. They still go in no footnote. |
| `libraryLookup(Path)` kept a result after a link had moved. | The JDK resolves the link before the report. | The path is reported too. |
| A shim from the jar needed an outside library, whose change was missed. | The search for needed libraries was skipped for a resource. | It no longer is. |
| A library got another folder's version of one that it needed. | The system knows a loaded library by its name, and we by its path. | It is refused by name. |

**Not chosen.** To call a copy outdated for every new run once it has loaded a library. Two open runs would then replace each other's copy at each task.

**Tests.** Five in `NativeLibrariesTest`. The tester's programs showed the first four bugs, and a draft of the fourth test showed the fifth. The tests themselves were not run without the fixes.

**Later.** Two runs that both began in a worker's shared copy [still met one binding](../native-methods-wrapped.md#two-runs-shared-one-binding).
