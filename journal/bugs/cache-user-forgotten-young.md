# `forget` ended a young result that came of nothing

**Found by** a tester, which was a model. A random function with a `@Cache` of numbers got a second value, because an unrelated older call had timed itself.

**Cause.** A cache's user took on the origins of every result that its program had been given on that worker.

**Fix.** Only those count that were given to a body which uses a cache or other threads. No other body can keep one. Draws count only for a function whose code may call one that draws.

**Test.** `DrawsTest.aCachesUserOutlastsDrawsThatNoCacheCanHold`.

**Limit.** Caches are not told apart, since one can be copied into another.
