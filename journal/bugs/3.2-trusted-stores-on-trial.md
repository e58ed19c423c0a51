# 3.2: a tried item changed what it captured through a trusted store

Found by independent testers, which were models, at ca269c89 (`programs/gaussian-in-map`, `twister-in-map`, `suppressed-in-map`, `filled-on-trial`; and G10 of our own journal).

**How it showed.** A map that drew from a captured `Random` lost a draw, suppressed exceptions came twice, and a lazy total was filled from an empty book.

**Cause.** There were three. The barrier let through any store with the shape of a lazy getter, even to a lent object. Exceptions were never marked. And a class initializer ran on trial, from statics that an earlier item was about to set.

**Fix.** On a lent object every store stops a trial, but for the JDK's listed views and hashes and the fields that the program vouches for. Even a lazy field may be filled from stale state.
The first landing still let a getter of the strictest shape fill a number, on the wrong guess that such a field is constant. The composed programs missed it, since their getter unboxed its field, and `filled-on-trial` found it.
`addSuppressed`, `initCause` and `setStackTrace` stop a trial unless it made the exception.

An initializer cannot be stopped once it has begun, since that leaves its class unusable. Having it wait for its turn was set aside: it holds the class's lock, which an earlier item may need when it runs again.
Stopping at class loading does not work either, as the verifier loads classes early. So `TurnChecks` puts a check before each instruction of the authors' code that can start another of their classes, and in `main` that stops a trial.
A worker's initializers can read nothing that changes, so there the check does nothing. What an initializer prints is never held back, as it will not be printed again.

**Tests.** `RunningAheadTest`'s composed programs, of which 12 still differed with every other fix in place and the old barrier.
`InitializerDeadlockTest` expected an error for two initializers that deadlock in the lambdas of `main`. They no longer do, so it now asks for plain Java's output at the first run.

**Cost.** The first map of `main` that needs a class with an initializer runs one item in order. So does a lambda that fills a lazy field, and if each item has its own, the calls after that are parallel only through looking ahead.

## Libraries, method references and reflection

The first fix saw only instructions of the authors' code that named one of their own classes. `ItemTurnsTest.aClassIsInitializedInItsItemsTurn` has seven other ways in, and all seven printed `at null` for `at rates`.

**Fix.** The check is now a last weaving step, `StartChecks`, for all classes of the process that runs `main`, and workers have none of it. `ClassStartsPatch` adds the JDK's routes: `Class.forName`, `Unsafe.ensureClassInitialized`, which
all reflection and method handles come down to, and the class that the JDK generates for a method reference. Making that class go through a method handle would have been one line, but looking ahead reads a lambda's target from its constant pool.

A cold library has hundreds of initializers, and with three trials to a map it would have ended in the plain loop. So a trial that was stopped for a new class is not counted, up to 64, and the next starts as soon as
the stopped item's lambda has returned, while its call is under way. `itemsThatStartClassesAreStillParallel` guards that.

Two other designs were set aside. An initializer that waits for its turn holds its class's lock. And letting the first item start classes on trial is wrong if that item is stopped later, since it then runs again and sees the initializer's effects too soon.

**Cost.** Each library class of `main` is woven once more on a machine, and has a thread's scope read before each use of a class with an initializer. If the lambda goes on after its call, one call runs alone for each new class that comes before it.
A method that the checks would push over the JIT's or the JVM's limit is not run on trial.

**Left.** An item is not stopped while the JDK looks up its own providers, or while Knotwork encodes or decodes a value, since an error there could be remembered for good. So a provider's class, or a result's, can still start early, as can one that native code starts.
That is also why `MainDeadlocks` stays. `InitializerDeadlockTest` now reaches it through two results.

## Lazy constants in `main`

The composed programs were given `@Cache` fields, lazy statics and `catch (Throwable)` as further kinds of state, and found one more bug at once. A later item ran `if (rate == null) rate = base + 1` before the first had set `base`, and `main` went on with 1 for 11.
A lazy field of an object in a static field did the same. The barrier trusts such a getter because on a worker it can read nothing that changes, which is untrue in `main`.

**Fix.** In `main` that store stops a trial just as an initializer does, and is retried as freely. A getter under `hashCode` is exempt, since a library's constants fill their hashes one by one.

**Cost.** Each such stop runs the later lambdas again, and asks again for their calls, which are saved by then.
