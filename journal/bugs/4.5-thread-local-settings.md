# 4.5 Settings in a thread-local did not reach the callee

**Found by** independent testers, which were models, at ca269c89 (`programs/thread-local-settings`), and by our own journal (G8).

**How it showed.** `main` set the rounding of its `ThreadLocal<DecimalFormat>`, and a function gave "2.00" for "1.99". A library's valuation date for each thread was lost in the same way.

**Cause.** A thread's copy was left unmarked if it was a format or a collator, or if a library had made it.

**Fix.** It is marked like any other static state, unless its field is listed as a library's working space. A marked format works on a clone, so only its setters are refused.

**Test.** `threadsFormatReconfigured` in `BarrierTest` was missed at ca269c89.

**Cost.** A format in a thread-local is cloned for each use, and a function may no longer set its zone before each use.

**A case that still fails.** In `known/known-G8-library-thread-local` the call that sets the digits is now refused before its write. The program catches that error and goes on, and the case then expects the next call to see
the write. `known-G4-refused-write-stays` demands the opposite of a refused write, so we think that this case cannot tell a correct fix. It is unchanged, and needs a second opinion.

**Open.** A `MessageDigest` in a thread-local is still unwatched, so input that one call leaves in it does not reach another.
