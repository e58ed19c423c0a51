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

**Left.** In `main`, a class that is started through a method reference or reflection, or that is a library's, can still be initialized on trial.
