# A function's own thread left its fallback in a cache

**Found by** an independent tester (a model), at 158e884c. It is a rest of [2.2](2.2-stop-changes-another-call.md). The tester's script was lost, so the cases were written again from the report.

**How it showed.** A function started a thread that filled a library's cache, with a loader that gave -1 if it was interrupted. A cancel unwound the function, whose `finally` interrupted the thread. The next run saved -2 for 200.
A wait that ran out, as in a pause of the worker, did the same on either thread.

**Cause.** A write to a listed library's cache or to a lazy field was noted only on a call's own thread, so the copy of the program was not spoiled. A `@Cache` was noted on any thread, but counted only if its first use came before the stop.

**Fix.** `HelperCaches` spoils a copy once two things have happened in either order: some other thread has used a cache, and a body that gives work to threads has been disturbed. The stack says which program such a thread works for.
An initializer that ends on such a thread after the disturbance spoils the copy too. One that polled `Thread.interrupted` had kept its fallback in a constant.

**Rejected.** Counting a library's writes as a `@Cache` on another thread is counted is shorter. Caffeine tidies up on the common pool, so a stop of any call at all would then have reloaded such a program.

**Tests.** `HelperThreadsTest`, in its first two tests. Five of their six cases gave the wrong answer before the fix. The `@Cache` that is first used after the stop passed even then, and we did not find out why.
A timed wait stands in for the pause, and Caffeine for Guava.

**Cost.** Each write to a library's cache on such a thread walks the top of the stack, which we did not measure. A stopped call that used threads reloads its program more often.
