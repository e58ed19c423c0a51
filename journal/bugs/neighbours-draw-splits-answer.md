# Another call's threads made a result a draw

**Found by** a tester, which was a model. After a `forget`, `run` got a second value for a young call, and a `Cluster` client the first.

**Causes.** Once any pool's thread had drawn, every later body with threads or a `map` counted as a draw. And a client sends the cut only if the code below its lambdas may draw, so it disagreed with `run` about such a result.

**Fix.** Another thread's draw counts only if it fell within the body, and the body's code may draw. The same look at the code now bounds what initializers and caches add, so a worker finds no draw that a client has ruled out.
We did not have clients look at their whole class path, since nearly all would then be loaded again at each pass of `retain`.

**Test.** `DrawsTest.anotherCallsThreadsDoNotMakeAResultADraw`.

**Limit.** A body that may draw still takes on a neighbour's draw of the same moment, and a reader of a class takes on its initializer's. That ends too many ordinary results, for all callers alike.
