# A client's hash codes and orders

## The problem

Workers and `main` under `run` have fixed hash codes for enums, classes and currencies, and one order for `Set.of` and `Map.of`. A `Cluster` client runs on a plain JVM, which draws all of those at each start. So a client and a function could disagree where one JVM never would. A function seeded a generator by a record with an enum, and the client's own draw differed. Another listed a static `Map.of`, and the client paired the list with its own keys.

## The design

The caller's environment says whether its JVM draws these. `ClientOrders` then decides.

| A function's code | For a client | For any other caller |
| --- | --- | --- |
| Takes such a hash code | Refused | Allowed |
| Goes through a `Set.of`, a `Map.of`, or a `HashMap` with such keys | `OrderCheck` runs the body backwards and shifted. | Only tables of the authors' enums are checked, and only backwards, as before. |
| Does so in a first answer, or goes through a `ConcurrentHashMap` or a `Hashtable` with such keys | Refused, since no second run is possible | Allowed |

In the last column the worker stamps its results with that entry of the environment. Otherwise a client would be served what `run` had saved, with no check. A program that does none of this has no stamp, and both kinds of caller share its results.

A copy into a sorted or an enum collection is no traversal, so the remedy works. A library's own hash tables are left alone, since the authors could not mend them.

A client now builds a returned table with such keys in its own order. The function was checked, so nothing else in the result tells of the workers' order, and later keys go where plain Java would put them. A first answer's arguments are built likewise, so that the hook sees them. Neither is done on a cluster that may hold an earlier release's first answers, whose keys have the order.

`OrderCheck` used to give up on a body with a parallel stream. Now a table is not split while the check runs. A first answer is no longer run a second time for it.

**What failed.** The first version took any JDK frames between a table and the program for the program's own traversal. But opening a file or parsing a date goes through the JDK's sets of enums, so such first answers were refused. Only collections, streams and printing count now. It also compared results by `equals`, which a `LinkedHashMap` in another order passes.

**Tests.** Five in `ClientOrdersTest` failed without the change.

**Cost.** For a client, a body that goes through such a table runs three times, for its first 1,000 calls on a worker. A sum of doubles over a `Map.of` is now refused if its last bits depend on the order. A client that passes on a returned table of enums makes a new call at each start, as it does with a table of its own. None of this was timed.

## What remains, and what we tried

There is no one right order, so the check looks for a dependence, and can miss it. We tried to shrink that. These are the misses among 10,000 random tables of 16 buckets, in a simulation of the orders.

| The result depends on | Keys | Backwards | Backwards and shifted |
| --- | --- | --- | --- |
| Which keys are neighbours | 3 | 82% | 29% |
| Which keys are neighbours | 7 | 22% | 0 |
| The whole order | 2 | 6.7% | 6.7% |
| The whole order | 3 | 0.5% | 0.5% |
| The whole order | 7 | 0 | 0 |

So we kept the second order. The last misses are keys that share a bucket, which no order of buckets parts. And no few orders can find a dependence on one rare order.

| Other option | Why not |
| --- | --- |
| Give the workers the client's hash codes and salt | The same call would have another value at each start, against the second promise. |
| Refuse every traversal | It refuses each count or integer sum over a `Map.of`, and each `groupingBy` of enums. |
| Rebuild a returned table in the caller's order if its keys hash by identity | The function's use of such a table is not checked, so a list of its keys in the same result would no longer fit it. The linked stand-in keeps that, and puts later keys last. Any order is one that some JVM could give such keys. |

Also unseen are a traversal on another thread, a hash code that a library takes, and a first answer's traversal of a table of enums inside a `Ref`. Past 1,000 calls, one in 32 is checked. In each case the answer is one that some JVM could give.
