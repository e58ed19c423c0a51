# A draw that came through a lazy getter is outlasted

**Found by** a tester, which was a model. After a `forget`, a reader of the getter disagreed with the function that had filled it.

**Cause,** by reading. Only a call that counts as using a cache takes on origins, and a hit in a lazy getter, a memoizing supplier or Caffeine does not count. Since [the fix for young results](cache-user-forgotten-young.md), the filler must count too.

**Open.** No fix was tried. Every function that may call a draw could take on its program's origins, at the price of more young results. The README lists it under cached-generator-draws-unseen, whose test shows another case.
