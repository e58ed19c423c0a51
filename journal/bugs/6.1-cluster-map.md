# 6.1: `Cluster.map` was not its calls made one by one

**Found by** an independent tester (a model) at ca269c89.

**How it showed.** A lambda captured a map of over 512 bytes, and the items were its keys: [10, 0, 0, 0] for [10, 20, 30, 40]. An iterator that set a static field, the time zone or a captured array for each item
got the first item's setting for all. An iterator that threw lost the results before it.

**Cause.** To send a large captured value once, the client stored it apart from the item and from the other captured values, which cut every tie between them. And it took the static state, the environment and that value once, at the start.

**Fix** (`LambdaMap`, `Captures`).

- Captured values are stored only if no two share an object, and an item that shares one with them goes whole. If a result holds something that may be a copy of a stored object, the call is made again whole.
  That test errs only towards doing so.
- The state is taken again whenever the program's iterator or consumer has run. Each call is made with the state of its moment, and its result is handed over only if the state and the item are still the same. Otherwise the map fails, and says why.
- Whatever the iterator throws comes after the earlier results.

**What I tried first.** Deleting the sharing is right by construction, and large immutable values are shared anyway. But a captured `long[]` of 2 MB would then go through the coordinators' logs for every item, 20 GB in one existing test.
I also thought of making the calls again after a change, in place of failing. That is right if the consumer made the change and wrong if the iterator did, and the client cannot tell which.

**A wrong step.** I first surveyed all captured values as one list. The list itself then counted as an object with an identity, so nothing was ever shared, and that same test did send gigabytes.

**Tests.** Three in `ClientTest`: `largeCapturedValuesKeepTheirObjects`, `aMapHandsOverNoResultOfACallThatWouldNowBeAnother` and `anIteratorsFailureComesAfterTheEarlierResults`.

**Cost.** With a consumer or an iterator of the program's, all that is captured and could change is encoded and hashed for each item, and so is the static state that the calls read. Ten thousand items beside 2 MB took 17 seconds on a busy machine.
A map over an `ArrayList` that returns a list runs none of the program's code, and checks once.
