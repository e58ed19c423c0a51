# One run's state reached the next

**Found by** testers, which were models. [What runs may share](../what-runs-share.md) has the choices.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A copy of a `@Cache` in a passed `Ref` gave 300 for 600. | Only static fields were searched for caches. | The barrier notes a cache in a `Ref`'s content. A function that opens `Ref`s and returns a filled cache then has a result for its run alone. | `CachesOfRunsTest` |
| A first answer kept a static cache's entries. | It has no run's footnote, and cannot have one. | It is refused, but only once a shared cache exists in that copy. A static logger alone would otherwise have been enough. | `LeftByOtherRunsTest` |
| A listed subclass of `LinkedHashMap` served the earlier run's flows. | Only declared fields gave a program a copy for each run. | Inherited ones count. | `CachesOfRunsTest` |
| A function shut a static pool down, and the next run's tasks were rejected. | Pools are not watched. | Shutting down a static pool, timer or `HttpClient` is a change. | `LeftByOtherRunsTest` |
| An initializer kept the first run's scoped value. | Initializers were taken to have no input from their caller. | `ScopedReads` refuses it. | `LeftByOtherRunsTest` |
| A later run, or a client's function, had other countries and attributes than plain Java. | Strata's tables were trusted by name. | `ShownCaches`, `StrataTables` | `ClientLibraryConstantsIT` |
| A corrected model that a pricer opened by `dlopen` gave its old price. | Only what `ldd` names was followed. | `OpenedLibraries` | `NativeLibrariesTest` |

**A sound form is refused too:** a run in which every call binds the same scoped value. A first answer with a shared cache was another. A synchronized collection in one is now saved empty, as a plain one always was, and only an array or a library's cache is refused. `LeftByOtherRunsTest` expected the refusal for a synchronized map. It now expects an empty map there, and the refusal for an array.

**A test that changed.** `LibrariesOfVersionsTest` had a function close a library's static pool and initialize a class under a scoped value, to show that the next version saw neither. Both are now refused, which `LeftByOtherRunsTest` checks, so they have left that test.

**Cost.** A function that opens `Ref`s and returns a filled array or wrapped cache runs once in each run, if any `Ref` on its worker holds a cache. Marking a value makes one more look-up for each of the program's objects. Neither was timed, and nor were the stress model and examples/swaps.
