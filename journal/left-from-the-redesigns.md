# What a reading of the redesigns left to mend

*What was added here after 02897ca5 describes [work whose code is not in this history](work-that-was-set-aside.md).*

This reading covered the added lines of the product's source from 6f3943aa to ab108c9b. It left out the removed lines, the tests, the code in `verify/` and most of the manual. Nothing below was timed.

Since then, `Block` has got one encoding (`BlockCodec`), and the JVM's option variables have one list in Java. The rest remained when this was written.

## Written twice

| Place | What to do |
| --- | --- |
| `KeptOrder.HASHES_BY_IDENTITY`, and the walk in `keysDecide` | Leave them. Those of `StoredHashes` treat enums, arrays and the root differently, and both decide bytes of keys. |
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

## Jobs that had several mechanisms

A review of 17e28782 named five.

| Job | Now |
| --- | --- |
| What a worker runs next | There is [one order and one budget](one-order.md), and `Backlog`, `DeepRequests` and `Postponed` are gone. `RunLane` still has seven queues of steps that need only a slot. |
| Running a `map` | There are two engines, for woven code and for clients, which [have no step in common](one-map-for-clients.md). |
| The 0.1.0 encoding | It [only finds old first answers](first-answer-keys.md), though `Encoder.writeSerially` still uses it for a declared cache. |
| What a result depended on | `CodeCheck`, `ByNameCheck`, the search for static fields, stamps and salts are still apart. Joining them is a redesign. |
| What is in an object | There is still no one description of a class. The values and the guard each have a `Layout`, and looking ahead has `Shape`. The guard's lives in `java.base`, and may use nothing else. |
