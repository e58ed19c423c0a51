# A part of a `Ref`'s content became two when memory was short

**Problem.** `main` kept a row of a matrix that it had received in a `Ref`. After its heap had been full, `row == ref.get()[0]` was false. A second model found this while it tried to break the fix of [5.7](5.7-refs-and-exceptions.md).

**Cause.** A fetched content is held softly, and the next `get()` decoded all new objects.

| Option | Verdict |
| --- | --- |
| Hold the content as long as its `Ref` | A `main` that reads a hundred results of a gigabyte in turn would fill its heap. |
| Refuse the second fetch | Two passes over such results would fail or not, as the collector chose. |
| Remember every object weakly | At about 100 bytes each, which no collection frees, a list of small beans would take three times its memory. |
| Remember them weakly if they are few or large | Built (`form/Survivors`). |

**Fix.** The next copy takes the objects that are still alive, and the `Ref`s that were in the last one. That is done for a content with at most 256 mutable objects, and one more for each kilobyte.
Remembering only some of a larger number would part an object that a survivor shares with a new one.

**Cost,** which was not timed: one pass over the numbered objects of each mutable content that is fetched, and at most 26 KB and a tenth of its size.

**Tests.** `RefTiesTest.anObjectThatTheProgramHoldsStaysInAContentThatIsFetchedAgain`.

**A second fix.** The limit left a content with more objects open, so it is gone. Every mutable object is now remembered, in a sorted list of weak references.
What had ruled that out was that no collection frees the entries. Now a `Cleaner` drops the dead ones once the collector has taken the content, so a `main` that reads many results in turn keeps none.

An entry is about 56 bytes where the map's was about 100 (modelled from the layouts, not measured), and is paid only while the content is in memory. Arrays of numbers have one entry each, and immutable contents have none.
If the program itself holds a whole content as memory runs short, its entries stay until the `Ref` is fetched again or dropped.

`UnlikeCopiesTest.oneOfManySmallObjectsIsStillInItsRefAfterAFullHeap` is the former expected failure.
