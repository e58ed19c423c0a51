# Large arguments and results that can change

## The problem

Models pass market data as plain arrays, maps and lists. Only an immutable argument went by its digest. Any other was encoded for each call, and its
bytes came after those of the other arguments, so the chunks of two calls differed and each was stored. The callee decoded it, and encoded it again to see that it
was unchanged. One 576 KB matrix given to 1,000 calls took 37 times as long as a `Ref` on 32 idle cores, and wrote 724 MB.

Three things must stay true. A caller's change between two calls is seen, a callee's write reaches no other call, and a key depends on the value alone.

## The design

| Step | How | Class |
| --- | --- | --- |
| Choosing | It looks through records, objects, wrappers and containers of up to 16 items, four levels down, and takes the innermost parts that weigh 64 KB. A holder is taken whole only if no part is. | `BulkFinder` |
| Sending | Each such part is stored as content. The arguments begin with its name, and refer to its objects by number, as a result does to arguments. | `BulkTable` |
| Sending again | The data is compared with a snapshot: arrays by their bits, and everything else by the identity of its parts. | `Snapshot`, `BulkStore` |
| Receiving | A worker decodes it once. Each body gets a copy made from the snapshot, which shares the immutable parts. | `BulkStore` |
| After the body | The copy is compared with the snapshot. Only a difference leads to the old comparison of encodings, which decides and words the error. | `MethodSignature` |
| Passing it on | Once one copy has encoded to the name that it came under, the others need only the comparison. | `Bulk.Model` |
| Results | The second reader of a mutable result takes a snapshot, and later ones get copies from it. A sorted map is cloned in linear time. | `ResultCopies` |

A cache only ever saves work here, since what it holds is compared at each use. A function's arguments are searched only once they have come to 16 KB. No part
weighs over four times its bytes, so a call that is not searched has nothing to find, and the key does not depend on what came before.

A first answer's key is the likeness of the values that the worker has, so it is as it was. On any way that may lead to an earlier release's key, nothing is taken out.

## Options that were not built

These were weighed and not timed.

| Option | Why not |
| --- | --- |
| Encode it for each call, but by itself, so that it is stored once | It ends the writes, and leaves three walks with tables of identities for each call. |
| Share one copy under the write barrier, as a `Ref` does | A function may change its argument and put it back, as a bump does. It would have to be stopped and run again with a copy. This is the way to a cost that does not grow with the size, on the callee's side. A `Cluster` client has no barrier, so the caller's comparison would stay. |
| Lend a checked copy to the next body | A cache or a stray thread may still hold a row of it, and would see the next body's passing change. |
| Take the outermost large part | `new Request(id, shocks)` differs in every call, so each would be stored. |
| Take the innermost at any width | A matrix of 100 long rows would be 100 contents, which overflow an envelope's 64 names. |

## What went wrong on the way

- `Arrays.equals` takes all NaNs for one, and a function can tell them apart. Arrays that hold one are compared by their raw bits.
- The arguments at first referred only to objects with an identity. A `Map.copyOf` of arrays has none, so it was stored and then also spelled out in each call, in 8,910 bytes.
- Content has no declared type, which would have dropped the check for a list that an unchecked cast has filled. That check is made once for each place.

## Immutable arguments

`LargeArguments` kept 64 values, because each entry's `Ref` held its own key strongly and nothing else would have freed it. The `Ref` now holds the argument weakly, so
an entry lasts as long as the program has the value, and there is no limit.

## A `Ref` of a million records

[Merging equal parts](first-answer-keys.md#cost) put each record in two tables of identities and one of digests. A record of numbers, strings and dates is now in neither table of identities.
Outlines are kept as bytes in one array, with no digest unless they are long, and name no class. No byte of any encoding has changed.

## Tried and reverted

`new Job(id, quotes)`, made for each call around a large immutable list, is itself a large immutable argument, and so is stored for each call. The commit
"Pass a record's large immutable component by its own digest" ended that in a test. But a record that does recur was then no longer one shared object on a worker, and
its calls grew longer, which `StoringTest` and `SharedPartsTest` showed. It was reverted, and that case is still slow. `BulkFinder` should choose immutable parts too.
