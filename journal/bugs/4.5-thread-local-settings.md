# 4.5 Settings in a thread-local did not reach the callee

**Found by** independent testers, which were models, at ca269c89 (`programs/thread-local-settings`), and by our own journal (G8).

**How it showed.** `main` set the rounding of its `ThreadLocal<DecimalFormat>`, and a function gave "2.00" for "1.99". A library's valuation date for each thread was lost in the same way.

**Cause.** A thread's copy was left unmarked if it was a format or a collator, or if a library had made it.

**Fix.** It is marked like any other static state, unless its field is listed as a library's working space. A marked format works on a clone, so only its setters are refused.

**Test.** `threadsFormatReconfigured` in `BarrierTest` was missed at ca269c89.

**Cost.** A format in a thread-local is cloned for each use, and a function may no longer set its zone before each use.

**A case that still fails.** In `known/known-G8-library-thread-local` the call that sets the digits is now refused before its write. The program catches that error and goes on, and the case then expects the next call to see
the write. `known-G4-refused-write-stays` demands the opposite of a refused write, so we think that this case cannot tell a correct fix. It is unchanged, and needs a second opinion.

## Input that is left in a digest

A `MessageDigest` in a thread-local was exempt, so a callee hashed nothing where its caller had fed a byte. Marking it would refuse its ordinary use, which changes it and leaves it empty.

**Fix.** `ThreadDigests` notes each thread's copies. A function that can read the field is refused if its caller's copy holds input at the call, or its own does when it returns.

**Test.** `ThreadDigestsTest` got the hash of no input without the fix. It also shows that a caller may hold input across a call that does not use the digest.

**Cost.** A function that resets the digest before each use, and returns with input left in it, is now refused although it was right.

**Later.** A function that throws and leaves input is refused too, since its caller could catch that and go on hashing. A digest that starts with input is marked like any static state, so it can only be cloned.
Both are in the same test, and were added after the fix. A `Cluster` client's copy is compared by its fields, as any thread-local's is.
