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

**Still open.** A content with more objects than that, which `KnownProgramBugsTest` shows.
