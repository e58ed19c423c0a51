# A map misses items that its consumer adds or replaces

**Found by** an independent tester, which was a model, after the first fixes of this round.

**How it showed.** A consumer that fed the iterator's queue got `[2]` for `[2, 4, 8, 16, 32]`. One that replaced a later item got the old item's result.

**Cause.** Items are read ahead, and neither the iterator nor the list was looked at again.

**Fix.** The iterator is asked again whenever the consumer has run since it ended. An item of a plain list must still be in its place at its turn, or the map fails.

**Test.** `ClusterMapTest.itemsThatTheConsumerAddsAreMappedAndOneThatItReplacesIsAnError` printed `[2]` and `false` without the fix.

**Cost.** `hasNext` is called again after it has returned false, which an iterator that breaks its contract may not expect.

**Other collections.** The check by index is replaced by a second iterator, which moves only at each item's turn, as a loop's would. It is used for the JDK's ordinary lists, sets, queues and
views of maps, which can be read twice with no effect. `MapItemsTest.noResultIsHandedOverForAnItemThatHasLeftItsCollection` got `[1, 2, 3]` for `[1, 2, 9]` without it.

**A bare iterator** (`map-outruns-iterator`). A consumer that stops or reorders an iterator of the program's own is not noticed. The proof that this has no fix is at the end.
Such an iterator may be readable only once, and nothing tells what it would have given later. Reading an item only at its turn would be exact, and would leave nothing to run in parallel.

**Wrappers.** An unmodifiable or synchronized view hands out the spliterator of what it wraps, which tells whether that is one of the ordinary collections. `MapItemsTest.norIsOneForAnItemThatHasLeftAWrappedCollection` got `[1, 2, 3]` for `[1, 2, 9]` without this.

For an iterator of the program's own there is no fix but to stop reading ahead. One that ends after 1,000 items and one that the consumer has stopped, once 1,000 were read, answer every `hasNext` and `next` alike, and a client has no write barrier to tell them apart.
The JDK's concurrent collections promise no more than the map gives, since their iterators need not show a later change.

Comparing all that the iterator reaches before and after each call of the consumer was also considered. It would refuse a consumer that feeds a queue, which the manual allows, and any inner class whose outer object collects the results.

**Concurrent collections, and those of libraries.** With a consumer these are now mapped one call at a time, unless their spliterator says `IMMUTABLE`, as those of Guava's immutable collections do.
A second iterator was turned down, since a transformed view would run its function twice. The test is `MapItemsTest.aConsumerMayChangeAConcurrentCollectionOrOneOfTheProgramsOwn`.
A bare iterator stays open for the reason above: the stress run and every bounded stream are such maps, and must be parallel.
That made the stress run serial too, so [the second iterator won after all](stress-ran-serially.md).

## Why a bare iterator has no fix

Take two programs. In both, the iterator gives an item while a flag is clear, and the flag is out of the map's sight, as a file, a socket or native memory is. In A there are n items and the consumer leaves the flag alone.
In B there are more, and the consumer sets the flag at its first result.

1. To run A in parallel, the map must take some k items, with k above 1, before it hands over the first result. A and B are the same until then, so it does that in B too. Choose n to be that k.
2. From then on `hasNext` is false in both. The consumer returns nothing, and `Cluster` runs on a plain JVM, which reports no write.
3. So the map does the same in both. A loop gives k results in A and one in B. Giving k is wrong for B, giving one is wrong for A, and an error refuses A, which is every ordinary stream.

Asking `hasNext` just before and after the consumer would catch some cases in which items remain. It would also refuse an iterator that ends at a deadline, and misses `Stream.iterator`, which remembers its answer.
So no map of such an iterator is both parallel and exact. For a time the manual defined the difference away. [Such an iterator is now read in turn](12.4-map-is-its-loop.md), and every collection is read twice.
