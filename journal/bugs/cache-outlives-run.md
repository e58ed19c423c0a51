# A cache served one run what another had put in it

**Found by** a tester, which was a model.

**How it showed.** A `@Cache` map held flows by a trade's id. The trade was amended, and the next run printed 13500.0 where plain Java prints 27000.0. Knotwork's own error had advised the annotation.

**Cause.** A worker kept one copy of a program for all runs. In plain Java the map dies with the process.

| Option | Verdict |
| --- | --- |
| Empty the fields between runs | Runs overlap, and nothing says what an empty state of an arbitrary object is. |
| Give a copy to the first run that touches a cache, and stop any other at its first touch | An initializer or a helper thread cannot be stopped there. |
| A copy for each run, if the program has such a field | Chosen. Copies already existed for spoiled programs, so a copy's name only gained an owner. |

**A wrong first try.** Any line in the list of caches gave a program a copy for each run. The tests' own listed class has no field, and would have made every test of what one run leaves to the next pass for nothing. Now only a field counts.

**Cost.** Such a program is loaded twice on a worker for its first run, since nobody knows beforehand that it has caches, and once for each later run. Its code is compiled anew each time. That was not measured. The shipped entries and the checked caches cost nothing.

**What it does not cover.** A `@Cache` field of an object is encoded with that object. So a saved result holds what its cache held, as it must, since no encoded byte may change.

**Test.** `CachesOfRunsTest`: static and instance fields, a listed field and a listed class, a pool's thread, and runs that overlap. All five cases failed without the fix.
