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

## Measurements

The builds took turns on an idle machine of 32 AMD EPYC cores, with a default local cluster. The earlier is ac3bac83, and the later also has a few unrelated commits.
Every total that both gave was the same. The first run of each waited for the host's CPUs.

| Run by run, in ms | Before | After |
| --- | --- | --- |
| 1,000 calls from `main` with a `Ref` of the matrix | 847, 769, 875 | 1,013, 756, 858 |
| The same with the matrix itself | Stopped at 35 s, 21,222, 20,397 | 1,055, 934, 956 |
| 40,000 calls that share a `Map.copyOf` result | 7,332, 2,031, 2,043 | 2,054, 1,972, 1,900 |
| The same with a `TreeMap` | 10,067, 3,235, 3,292 | 2,214, 1,964, 1,884 |
| The cluster's folder, in MB | 594, 770, 866 | 31, 32, 31 |

So the matrix takes 1.04, 1.24 and 1.11 times as long as the `Ref`, within the goal of 1.5. Much of so short a run is a cold client's, and a longer one was not timed.

The rest are single runs on four cores of a busy machine, with one coordinator and one worker. Each is a new client on a standing cluster.

| 1,000 calls that share | Before, ms | After, ms |
| --- | --- | --- |
| A `Ref` of the matrix, from `main` | 864 | 831 |
| The matrix, from `main` | 14,392 | 1,122, and 838 the next time |
| A `Ref` of it, from a function | 403 | 315 |
| The matrix, from a function | 14,088 | 681 |
| A `HashMap` of its 2,000 rows | 13,637 | 1,560 |
| An `ArrayList` of 20,000 records | 36,762 | 1,611 |
| A `TreeMap` result of 5,000 days, in 10,000 calls | 3,770 | 2,173 |
| The same as `Map.copyOf` | 1,294 | 1,173 |

The cluster's folder came to 1,007 MB before, and 12 MB after, with one more run of the matrix. From a function the matrix takes 2.2 times as long as the `Ref`, and the map and the list
take 1.9 times the matrix's `Ref`. **Those miss the goal of 1.5.**

CPU time for one call in a warm JVM, with a store in memory, in µs. The old build had far fewer rounds to warm up in.

| Value | Passing | Receiving | Checking afterwards |
| --- | --- | --- | --- |
| The matrix | 1,894 to 48 | 1,008 to 80 | 1,905 to 32 |
| The map | 1,569 to 62 | 498 to 106 | 1,207 to 51 |
| The list | 10,199 to 46 | 3,258 to 103 | 10,077 to 41 |
| The list, copied from a model and compared in place | 16 | 41 | 13 |

Comparing the matrix reads 1.15 MB, so 32 to 48 µs is 24 to 36 GB a second, and little is left to gain without the write barrier. A plain loop passes each call twice, once ahead of its turn.
By that count, one thread can make about 10,000 such calls a second.

An argument of 64 to 256 KB that is passed only once now costs a write and a sync, where it used to travel in its call. That was not timed.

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
Outlines are kept as bytes in one array, with no digest unless they are long, and name no class. Eight large values had the same digests before and after.

| Storing in memory, four times on busy cores | Before, s | After, s |
| --- | --- | --- |
| A million flat records | 2.40, 2.01, 1.28, 2.94 | 1.80, 0.78, 1.44, 0.69 |
| 300,000 nested ones | 2.44, 2.30, 1.27, 1.42 | 1.37, 2.13, 1.21, 0.79 |

Reading was not changed, and took 0.1 to 0.7 s. These runs are noisy, and were not compared with the build before merging.

## Tried and reverted

`new Job(id, quotes)`, made for each call around a large immutable list, is itself a large immutable argument, and so is stored for each call. The commit
"Pass a record's large immutable component by its own digest" ended that in a test. But a record that does recur was then no longer one shared object on a worker, and
its calls grew longer, which `StoringTest` and `SharedPartsTest` showed. It was reverted, and that case is still slow. `BulkFinder` should choose immutable parts too.
