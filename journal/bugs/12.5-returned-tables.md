# A returned hash table took later keys in another order

**Found by** testers, which were models. The manual had both cases as caveats.

**How it showed.** A caller merged flows into a returned `HashMap` of quarterly dates, and the sum's last bits differed. An empty, sized `ConcurrentHashMap` came back with the default size.

**Cause.** Crowded buckets become trees, whose shape decides where a key goes. Filling a new table gives another shape, so a linked map stood in, or a map with the right order and the wrong trees.

**Fix.** An outcome carries each tree's links (`TreeBuckets`) and an empty concurrent table's planned size. Arguments carry neither, since no function may add to them, and so no key changes. Refusing a stand-in that has grown was turned down, since it would refuse every `groupingBy` of enums that is added to.

**What failed.** The first version sent only trees. The seeded test found long chains that were no trees in the original, and became trees in the copy.

**Tests.** `ReturnedTablesTest` has 200 seeded tables, and `ReturnedObjectsTest` the dates.

**Cost.** Each returned `HashMap` or `HashSet` has its buckets scanned once. One with trees is built twice by its reader, and is decoded for each reader. A client that reads one gets the JVM's warning about `Unsafe`.

**Still open** under 12.5: keys that hash by identity, and the trees of a `ConcurrentHashMap`.
