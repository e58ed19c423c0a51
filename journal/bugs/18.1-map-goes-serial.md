# A `map` silently went serial

**Found by** CI, which failed `RunningAheadTest.theCommonShapesStayParallel` on code that had just passed it, and then by a reviewer and a tester (both models). The cases are `reasoned/map-goes-serial` and `reasoned/map-forgotten-for-memory`.

**How it showed.** Calls that should have run side by side went one at a time, with no hint. Calls of 12 s ended after 40 s on 8 slots. Another map stood for 36 s beside 7 idle slots, long after memory was free again.

**Causes.** There were three in the product, and one in the test.

1. Once an item was stopped at a change, the map waited for the later ones only while they kept ending. It then withdrew their running calls, and waited for the next call alone.
2. Looking ahead could not see past `OrderedRun`, so the first two items that ran in order waited alone even where the later calls were easy to foresee.
3. `Agenda.visit` forgot a map whose lambdas had no memory just then. Only a turn that waited or ended offered it again.
4. The test's 14 shapes ran together. Each keeps one of four slots until it gets another, and looking ahead in `main` started them all.

**Fix.** [The design entry](../giving-up-on-a-trial.md) has the options.

1. A trial that is given up keeps its calls (`KeptCalls`). The map runs in order only the items that had ended, and tries again from the first that had not, with more patience.
2. Those items run in `InOrder`, through which looking ahead passes. `OrderedRun` lost that mode.
3. Such a map stays in the agenda as waiting for memory. Every turn looks at the next eight, and the run asks for a collection as it does for other work that waits for memory.
4. Each shape takes the verdict on the one before it.

**Cost.** Calls from stale values keep their slots until the next item has run in its turn. The first version kept them for longer, and a tester found that it took a map of 40 such items from 22 s to 70 s. The design entry has that. Both cases and their controls passed on the first version, and were not run again.

**Tests.** `StoppedMapsTest`, in `main` and in a function. Five of its six tests of the bug failed without the fix. The late item in a function passed there too, which is not explained. Its other two tests guard the fix against stale calls.
`AgendaTest` has the third cause.
