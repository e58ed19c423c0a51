# What a reading of the redesigns left to mend

This reading covered the added lines of the product's source from 6f3943aa to ab108c9b. It left out the removed lines, the tests, the code in `verify/` and most of the manual. Nothing below has been changed or timed.

## Written twice

| Place | What to do |
| --- | --- |
| `KeptOrder.HASHES_BY_IDENTITY`, and the walk in `keysDecide` | Share those of `StoredHashes`. `UnfilledFields.find` is a third such walk. Mind that they treat arrays differently. |
| `TaskCodec` and `PackedTasks` each encode a `Block`. | Give `Block` one encoding, before control log 5 is released. |
| `Jvm`, `PatchedJdk` and `supervise.sh` each list the JVM's option variables. | Share the Java list. |
| `Books.java` and `Desks.java` repeat each other's driver, and `Fresh.java`'s arithmetic. | Move those to one file beside them. |
| `Drafts.Adoption` and `Branching.LastCall` | Leave them. They share only two constant methods of an interface. |

## More complicated than need be

- `FilterBudget`, `Limits`, `ResultStore.open` and `GroupType` keep shorter forms that seem to serve only tests and benchmarks. Those then run without mapped filters, unlike a coordinator.
- `Place` now names three things, and `Span`, `Snapshot` and `Holdings` each name two.

## Work in the wrong place

- `FileUsers.reachOf` searches a function's code anew for each of three questions.
- `LibraryTables` walks the listed caches at each call of a `Cluster` client.
- `checkStaticTables` makes every client search inside its libraries before its first call.
- `SpanQueue.remove` rebuilds its whole queue for one ticket, on the control thread.

## At the wrong depth

- A draft's step and series are packed into negative values of `LoadedRoutine.age`. They should be fields.
- `IdentityHashes` spares any stack that has a method named `hashCode`, `toString` or `doHash`. `FileUsers.needsTurn`, `WrittenTypes` and `LibraryTables.changes` also go by names. These are guesses where a check at run time was wanted.

## Long files

`StaticChecks` should give up its checks for clients. `Encoder`, `ObjectForm`, `Refs`, `Calls` and `KeptValuesIT` are over 500 lines too, and were read only where they changed, or not at all.
