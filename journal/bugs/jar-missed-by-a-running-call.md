# A call took over another's missed jar, and was saved

**Found by** CI, where `OpenJarsTest.norDoesAnInitializer` failed once. It had passed in every earlier run, and it was a wrong answer and no fault of the test.

**Cause.** A call that does not find a jar's file system is refused, unless it goes on to open it. That was judged when the call ended. If the miss was in a class initializer or went into a cache, a second call could read the outcome and end first.

**Options.** Refusing every call that ends while a miss is open would fail sound programs by chance, since the usual code looks first and opens a moment later. The end of the initializer would settle one case exactly, but nothing says when a miss enters a cache.

**Fix.** A call that ends waits for the open misses that it could have taken over, until each is opened or refused. Their call may be waiting for this one, so it is refused after 10 s.

**Test.** `OpenJarsTest.norDoesACallThatTakesOverTheMissOfARunningOne` holds the first call. Both of its cases printed `false` before the fix.
