# The fixes of wrong answers after fac5c5c8

A tester (a model) read these fixes, and ran programs on b901c4f6 and on fac5c5c8. Each case gives 0 with `CONTROL=1`. The causes come from reading.

## Sound programs that ran at fac5c5c8

| Case | Promise | What showed | How often | Cause |
| --- | --- | --- | --- | --- |
| `submit-refuses-log4j` | B1, F8 | A submitted `main` fails at its first logger if the submitter has any variable that the worker lacks. So does one that uses Typesafe Config with a `${?NAME}`, or JNA, which runs `ldconfig`. | 3 of 3 | Log4j copies all variables, and `HomeGuard` refuses the copy. `Settings` spares loggers, and it does not. |
| `sqlite-refused-after-chart` | B1, F15 | Once another program has measured text on a worker, a program that lists a class and reads SQLite is refused there. | 3 of 3 | `OpenedLibraries` counts all that the worker has loaded since the first such program, even the JDK's `libawt.so` under `/usr/lib`. `keepToCaller` throws, since `EnvironmentProbe` saw no listed class load native code. |
| `week-format-refused` | B1, F8 | `format.getCalendar().setFirstDayOfWeek` is refused as reading the date. So are `setGregorianChange` there, and a new calendar's `getActualMinimum(DAY_OF_MONTH)` and `getActualMaximum(MONTH)`. | 2 of 2 | These work on a calendar that is now marked as the clock's, although their effects do not depend on its time. |
| `cache-refuses-client` | B1, F9 | A client that asks a static object for a value is refused if that fills a `@Cache`. So is one whose interface has another implementation with a counter, and one that writes to `by == 0 ? rates : rates.clone()` only if it has cloned. | 3 of 3 | `ReachedChanges` follows a cache's field to its owner, and joins all overrides and branches. |

`sqlite-refused-after-chart` and `cache-refuses-client` each passed one run with the commit "Stop two needless refusals that the last fixes brought". The other implementation and the clone were not tried again, and that commit does not touch their causes.

## Wrong answers that fac5c5c8 gave too

| Case | Promise | What showed | How often | Cause |
| --- | --- | --- | --- | --- |
| `late-value-never-told` | B12 | A client printed 70 for 20, with no error even at `close`. It changed the source by `forEach`, or by an entry's `setValue`. | 2 of 2 | `ReachedChanges` follows neither. `LateValues` has no earlier digest of a source whose class was not initialized at the call. |
| `template-gets-workers-variable` | B12, F13 | `envsubst` filled a template with the worker's `MARKET`. `cat /proc/self/environ` got the worker's too. | 2 of 2 | `ProcessReach` clears an executable that takes the names from its input, and looks for `/proc/` only in scripts. |
| `japanese-calendar-saves-clock` | F4 | A Japanese calendar's time of day was saved, after `set` and `add`. The clock also came through `SpinnerDateModel`, a JMX notification, and a used format that was serialized. | 2 of 2 | `CalendarPatch` keeps the mark through `add` only in `GregorianCalendar`. |

The `put` and `remove` of a builder's `environment()` also return null for a variable that the caller has set and the worker has otherwise.

## What held

- First answers with tables of enums kept the caller's order and objects, in a `Ref`, with large arguments and with `atOnce`. A map of 300 took 2.1 seconds for 1.9, in single runs.
- A first answer's shared synchronized cache came back usable.
- Strata's swaps, Joda's JSON and `Method.invoke` ran under `run` and in a client.
- Static and thread-local formats, and those of Jackson, Gson and Commons Lang, ran as before.
- `clear`, `retainAll`, `put` and `Runtime.exec` with variables let a process start. A pipeline with `env` was refused.

## A changed test

By reading, `LibrariesOfVersionsTest` is as strict after 5e613cac. Its cycle gives 11 from either end in a new copy of the library, and 10 if the second version gets the first one's copy. It will need another probe once cycles through reflection are refused.

## Leads

- The hold on a second copy's failure, `fetch` on coarse disks, a `forget` during a map, and the upgrade's doubt about a `Ref`'s object were only read.
- A `forget --first-answers` might free the note of a table's first order and keep its answer. Another order would then get that answer.
- A plug-in that opens and closes a further plug-in may go unseen, since only the first library is searched for `dlclose`.
- A submitted Spring Boot program may copy all variables, as Log4j does.

## Afterwards

The fixes behind `submit-refuses-log4j`, `week-format-refused` and `cache-refuses-client` were undone in 4ff18c54, so their bugs are open again. At 3f098d27 all four cases of sound programs passed, once each. The three wrong answers are open, and only the README's like cases have tests.
