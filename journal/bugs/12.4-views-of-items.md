# A client's `map` dropped an added item, and handed over a replaced one

**Found by** a tester, which was a model, beside [the fix of 12.4](12.4-map-is-its-loop.md).

| How it showed | Cause | Fix |
| --- | --- | --- |
| An item that the consumer added to a range of a `ConcurrentSkipListMap` was never mapped. | The range's spliterator does not say that it is concurrent, and nobody asked the second iterator whether it had ended. | Such a range is read in turn. Any map fails if the second iterator has items left. |
| An item of an `AbstractList` that was replaced by a like one still reached the consumer. | A view may make its items anew, so like items passed for the same. | The consumer gets the item that was read in turn, and the result is decoded against that one's objects. If it would make another call, that call is made. |

**Tests.** The last two of `MapItemsTest`.

**Cost.** A mutable item that a view makes anew is encoded up to twice more.

A view whose `get` has an effect has [an entry of its own](view-read-twice.md).
