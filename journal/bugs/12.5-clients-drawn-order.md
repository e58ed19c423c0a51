# A client paired a result with its `Map.of` in another order

**Found by** a tester, which was a model. The manual had it as a caveat.

**How it showed.** A function returned an array of a map's values, and the client read it by the order of its own keys. EUR was 10.0, where Java gives 2.0.

**Cause.** A client's JVM draws the order at each start, and workers have a fixed one. The entries were sent sorted, so that every start made the same call.

**Fix.** The client sends them as they come, and the copy keeps that order, also when it is passed on. It does so only if its authors' code outside the lambdas goes through a map or a set. Otherwise nobody can tell the workers' order from one that was drawn.

**Options.** Always sending the order is simpler, but every client with a `Map.of` of parameters would lose its saved results at each start. Giving the client the workers' order would change it in mid-run.

**Test.** `DrawnOrderTest`.

**Cost.** A client that goes through any map, and passes a `Map.of` or a `Set.of`, computes those calls again whenever its JVM draws a new order. First answers are found by likeness, which has no order, so they stay.

**Still open** under 12.5. A client's JDK cannot be given a result's order. A static table has each process's own. A client that only prints its table, or has a library go through it, sends no order, and neither does a program with first answers on a cluster that holds an earlier release's results.
