# A client moved a key through a helper, and the function saw the old order

**Found by** a tester, which was a model.

**Cause.** The order of a static hash table was compared only if one method of the client both named the field and removed keys. A helper that took the table as a parameter escaped that guess, and so did a field that was given a like table.

**Fix.** A client always sends the order. It can differ with no change at all, when an initializer fills a `HashMap` from a `Map.of`, so a difference alone refuses nothing. The call is refused if the program has gone through that table.

The barrier marks the buckets of each static table that has several keys in one bucket, since no other table's order can differ. When a program's code goes through marked buckets, the worker notes that in its stamps. So a saved result tells of it too, as it does for [unforeseen reads](../changed-statics.md). A first answer has no such notes. Where one can be reached, the call is refused at once if the table's count of changes differs too.

| Option | Verdict |
| --- | --- |
| Refuse any difference | It refuses `new HashMap<>(Map.of(...))` at some starts, although the table is only looked into. |
| Compare only the counts of changes | It misses a replaced table, and a `ConcurrentHashMap` has no count. |
| Show from the code that the field is only looked into | Any accessor or holder defeats it. |
| Note every shared table | The tables in `Ref`s would fill the stamps. |

**Test.** `HiddenStateTest.aClientsOrderOfKeysCountsForAFunctionThatGoesThroughTheTable`, which gave the old order for four tables without the fix. It replaces `aClientsOrderOfKeysCountsOnceItHasRemovedOne`, whose cases it keeps, with the new error's words.

**A wrong guess.** The hooks for `HashMap` first did nothing. `ClassTransform.andThen` merges two transforms of methods into one that applies only where both filters agree.

**Cost.** The note is the whole program's on a worker. Once one function has gone through the table, any that can read it is refused for that client. Two tables with the same pattern of buckets share a note.
