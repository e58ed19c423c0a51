# Waiting parents fill the heap with data that other threads have made

**Found by** an independent tester (a model). **It is open.**

**How it showed.** 600 parents each got 4 MB from `supplyAsync` and waited for one slow call. The worker ran out of memory in 2 runs of 2.

**Cause.** A waiting strand is taken to hold no more than its own thread has allocated.

**What was tried.** A strand that hands work over was also charged for what the whole JVM allocates from then until it next waits for a call, up to the heap in use. The case passed with that. But on four overloaded cores it also passed without it, once, and so did three forms of a test. Perhaps parents begin too slowly there to fill the heap. With no evidence that the change helps, it was left out, and no test shows the bug.
