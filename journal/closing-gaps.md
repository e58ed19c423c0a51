# Closing the gaps that two batches left

[The first](independent-batch-1.md) and [second](independent-batch-2.md) batches each found a few kinds of fault. To find their siblings we wrote 20 programs, of one to ten probes each, on fastutil, jsoup,
JTS, org.json, Commons Collections, Commons Text, RoaringBitmap and exp4j, and again on ojAlgo, JGraphT, Guava, Caffeine, Jackson and Commons Math. They ran under `run` and through a `Cluster`, beside plain Java.
The programs and their labels are model-written, by the author of the fixes, so they do not say how often the rule fails.

## Whether a file exists

A function that asks this keeps its first answer. That was the one wrong answer which both batches left.

| Option | Verdict |
| --- | --- |
| Refuse it | A function that waits for a marker file, or fails while a file stages an outage, is written in the same way, and so is any that makes a folder for its log. |
| Record the answers, and ask again at each run | The file is on a worker's disk, so a saved result could not be served without one. Results would also vanish when a marker goes, which breaks the promise that the first answer stands. |
| Say so when it happens | A run whose results are all saved runs no function, and that is the run with the stale answer. |
| **Find it in the class files, and say so at every run** | Chosen. It names the function and the line. It also speaks of a test that is never reached, and not of one inside a library. |

The clock is announced in the same way, unless the function only subtracts two readings or compares them with each other.

## Wrong answers

| Gap | What closed it |
| --- | --- |
| A client changes a library's object by a method that is not named like a change | The burden is reversed. If code outside functions can get at a static field, every field under it counts unless it shows that it is a cache. |
| The same for a library's static fields | A call counts as a command if its result is dropped. Commands are followed to any depth. |
| A client assigns a `Clock`, a formatter, a `Path`, a `Charset` or a lambda to a static field | All looked alike to the fingerprint. The first four are now read, and a field that can be assigned something unreadable is refused. |
| A reading of the clock becomes a date in another method | Once a reading has left its method, the call may make no date from a number. Summaries of methods were rejected, since they lose readings in fields and collections. |
| A library's initializer reads a file under a declared function | It is refused, as the authors' is. Listing the class allows it. |
| Fields of a shared exception | Only those that `Throwable` itself declares are exempt. |
| An object from a library's container comes back as a copy | A static field of a library's type is searched for any class of that library. |
| jsoup's `attr` and `text` changed a static document, **under `run` too** | What a getter made on demand passed for a cache. A write to it is now a change if the program called a method that takes something and returns nothing or its own object. |

Two guesses were wrong. Counting every field refused a static `NormalDistribution`, whose unused generator is seeded by the clock, so generators are left out. And the first test
for a lazy field took jsoup's `shallowClone` for a getter, and so dropped the field that held a setting. The assignment must now lie on the branch where the field is empty.

## Needless refusals

| Case | What changed |
| --- | --- |
| [finmath's `BermudanOption`](a-finmath-model.md) notes its last valuation in four fields | A change is excused if no code can see it: each method assigns the field before using it, and no class that the program leads to calls its getter. Searching all of the library was too wide, since one hedging product does call it. |
| ojAlgo's matrices and JGraphT's graphs hold lambdas | A library's lambda is written as its place in the class file and its captures. The place is found from the hidden class's constant pool. |
| JGraphT's edge sets extend `ArrayList` | The inherited part is written as a plain collection. |
| fastutil keeps its views in fields | A transient field that only holds a new object made from its owner is a cache. |

Which getters the program calls is written with the object. Otherwise a result that was saved while a change was excused would still be served after `main` began to read the field.
An error for a changed argument now names all the fields. One from the write barrier still names the first, because going on would let the write happen. `explain` names neither.

## Still open

[The third batch](independent-batch-3.md) has since narrowed the first four of these.

- A direct buffer that `main` fills is missed under `run`.
- A function that looks at the size or the order of a library's cache, such as a `LazyMap` or an `LRUMap`, gets the worker's.
- A library that reads a file on first use, outside an initializer and under a declared function, keeps it for other functions.
- A client's fingerprint misses a lambda replaced inside a collection, and a library's static state changed by a call whose result is used.
- A getter that is only ever called by a library's reflection does not count as called.
- A jsoup `Document` is refused as an argument or a result, since it keeps its parser.

What these checks add to a client's first call was not measured.
