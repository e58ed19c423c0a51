# A client's `map` merged like captures, and missed changes

**Found by** a tester, which was a model. The manual defined the last row away.

| How it showed | Cause | Fix |
| --- | --- | --- |
| Two captured accounts with one balance were one object. | Captures of over 512 bytes are stored by digest, and a worker has one copy for each digest. | The parameter's place is in the digest, so it is no other capture's and no `Ref`'s. |
| A consumer's change to an `EnumMap`, a `Stack` or a view went unseen. | Only a list of classes was read a second time. | Every collection is, unless it is concurrent. |
| An amended trade passed for the old one. | Items were compared by the program's `equals`, as were a map's entries in `Knotwork.map`. | They are compared by identity or by encoding. |
| A change to a captured singleton or `Ref` went unseen. | What travels by name seemed to hold nothing that could change. | `Survey.mayChange` counts constants and `Ref`s. |
| A consumer could not stop a bare iterator. | It was read ahead. | It is read in turn, and a notice says how to run in parallel. [Nothing parallel is exact](map-ignores-new-items.md). |

Two of the tester's leads went with these. A result that holds a `Ref` is made again with the captures whole. A capture with the program's own caches is not stored, since a worker's calls would share them. No test shows the second.

Storing only captures that have no identity would delete more code. It was turned down because a range over a mutable book would then carry the book in each call.

**Tests.** `MapItemsTest`, where `aConsumerCanStopAnIteratorOfTheProgramsOwn` is back in place of a test that required reading ahead, and `ClusterMapTest`.

**Cost.** With a consumer, an `Iterable` that is no collection is mapped one call at a time. A view's items are encoded twice more, and a captured `Ref` is compared before each result. A map whose results hold `Ref`s sends its captures in each call.
