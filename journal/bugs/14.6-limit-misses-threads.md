# The call limit missed work that a call gave to other threads

**Found by** an independent tester (a model).

**How it showed.** A solver that never ends, given to `CompletableFuture`, still ran after 40 s under a limit of 2 s.

**Cause.** Only strands on a slot were charged. The body had left its slot, and its helper never had one.

**Fix.** The patched JDK already carried each task's function to the thread that runs it, and now carries its attempt too. A blocked call is charged while some thread is at work for it. The tester's guess that a cancel already knows those threads was wrong: a cancel stops the whole copy of the program. Charging by copy would have failed calls that only wait for a lock.

**Tests.** `CallLimitTest.workOnOtherThreadsCounts`.

**Cost.** One small object for each task that a function makes. Threads are looked at only while a call with a limit is blocked.

**Undone once.** With this fix, `CallLimitTest.anotherRunThatSharesTheCallGoesOnAndStatusShowsItsArguments` did not pass in two tries on overloaded cores, and the cause was not found. In one, the client's lambda itself exceeded the limit of 4 s, perhaps while a cold worker analysed it.

**What the fix broke, which is open.** A tester, which was a model, found that `HttpClient`'s wait for an answer now counts, and so does an initializer on a pool's thread. By reading, a selector's thread is taken to be at work, and only the strand is asked about initializers. No fix was tried. `KnownLimitBugsTest` shows the second.
