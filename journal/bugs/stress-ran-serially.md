# A fix made the stress model run one top-level call at a time

**Found by** timing the fixes of wrong answers. `bin/bench` did not end in 400 seconds, three times of three, where 17e28782 took about 80. It made 25 valuations a second in place of about 25,000.
Every test passed, since each answer was right. The only sign was that `StressTest` and `OperationsTest` took 300 seconds, which I first blamed on their having four cores.

**Cause.** [To notice a consumer that changes a collection](map-ignores-new-items.md), `Cluster.map` had been made serial for any collection that is not the JDK's, unless its spliterator said `IMMUTABLE`. The stress model's 80 million items are a view, as anybody's would be.

| Option | Verdict |
| --- | --- |
| Have the stress model's view say `IMMUTABLE` | It would mend the benchmark, and leave every user's view a thousand times slower, in silence. |
| Undo the fix | A consumer that changes what lies behind a view would again get results that a loop would not. |
| Read the collection a second time, in turn, as is done for the JDK's | Chosen. A view makes new objects, so those are compared by `equals` or else by digest. |

**Cost.** A view makes each item twice. One whose items differ from one reading to the next gets an error.

**Test.** `MapItemsTest.aViewThatMakesItsItemsIsMappedAheadOfItsConsumer` checks the order of reads and results, with no clock.

**Lesson.** A fix that makes something serial cannot fail a test of answers. Run the main job after each.
