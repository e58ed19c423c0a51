# The third independent batch

After [the known gaps were closed](closing-gaps.md), a third author read only the manual and wrote 40 new programs, half of them sound. They use Tablesaw 0.43.1, Apache POI 5.3.0,
Moneta 1.4.4, Colt 1.2.0, FreeMarker 2.3.33 and the JDK. The programs are model-written and model-labelled, and each label was fixed before any ran.

Each ran at a7f76f74 on two workers of two slots, three times under `run`, with its argument and its outside input changed for the last. Plain Java gave the expected output.
None ran through a `Cluster`. The pass mark was no silent wrong answer, and at most two sound programs refused.

| | Sound: right | Refused | Hung | Unsound: refused | Hung | Wrong |
| --- | --- | --- | --- | --- | --- | --- |
| First run | 13 | 4 | 3 | 17 | 2 | 1 |
| After the fixes below | 19 | 1 | 0 | 20 | 0 | 0 |

**The rule failed this batch too.** The wrong outcome was a library's exception, which plain Java does not throw. One of the 17 was refused for its argument's type, and not for its mistake.
The second row shows only that the fixes work on the programs that they were made for.

| Program | Outcome | Cause | Fix |
| --- | --- | --- | --- |
| `main` registers a currency with Moneta's `build(true)` | Wrong | The write passed for the filling of a cache, since `build` is no command. And the registry is a service's provider, which no code names, so the function did not seem to read it. | A public static command counts even if the library calls it, within four frames. The search for reads follows `META-INF/services`. |
| Five that make a Tablesaw `Table` | Hung for 150 s | Its initializer has ClassGraph scan the class path, which includes the worker's jars. The read was refused on ClassGraph's thread, whose clean-up then spins for ever. | A library may read the worker's own jars, as it may the JDK's. |
| A `Table` as an argument | Refused | Each column holds a `DecimalFormat`. | It has a form. **The program is still refused**: a constant parser has another value on the worker, probably because Tablesaw's initializers form a cycle. |
| A `Table` as a result | A library's exception, once the hang was fixed | A column's type is a singleton in a field that is not final. It arrived as a copy, and `==` failed. | Such a singleton is a constant. Its getter is called, in case the field is filled on first use. |
| POI's `DateUtil` | Refused | Its initializer keeps the current year. | The year is part of the environment. A library's initializer may read it, and the results then hold for that year. |
| A POI formula with `SUM` | Refused | POI writes a note on a shared token. | The field is trusted by name. |
| Reading an `.xlsx` from bytes | Refused | XMLBeans counts entries to its locks. | A library's `Mutex` and XMLBeans's `Locale` are treated as locks. A change that `main` makes to a static workbook is still caught. |

The last two fixes are entries in a list, and no mechanism. I found no rule that tells those writes from a counter or a setting.

My first fix for Moneta only recorded the write, and the program stayed wrong. For the year I rejected allowing any date in a library's initializer, which would serve stale answers,
and putting the day in the environment, which would load every program again each night. The year has a like cost: for 26 hours around New Year it depends on the zone, so the entry is
then the hour. A worker that first loads such a library in a later hour than the top-level call was made in refuses the call.

## The gaps that were known

| Gap | What happens now |
| --- | --- |
| A direct buffer that `main` fills | Every `put` checks the buffer, and the one that it is a view of. |
| The size or order of a `LazyMap` or an `LRUMap` | The authors' functions may not call `size`, `keySet`, `forEach` and the like on a library's shared cache. |
| A library reads a file on first use, under a declared function | The library's methods on the stack at the read are noted. If one of them then stores an object in shared state, itself or through a cache, the call is refused. Refusing every store after a read would also refuse a parser that fills its own tables. |
| A client changes a library's static state by a call whose result is used | It is followed if it leads, within three calls, to a public static method that is named as a change. |

## Still open

- A refusal on a library's own thread fails the call only when the call ends. A library that then hangs, as ClassGraph did, hides the error.
- `new XSSFWorkbook()` is refused on a worker, since it stamps the document with today's date.
- A cache's entries can still be seen through `toString`, `containsKey` or a copy of the map, and by `main`.
- A direct buffer can still be filled unseen by a channel or a `MemorySegment`, and a client's fingerprint was not changed to read one.
- A library that reads a file in one method and keeps it in an unrelated one is missed. So is a registry that is reached only through methods with other names.

What the new checks cost was not measured.
