# What a constant has memoized was not in its key

**Found by** reading the code, during the fix of [constants' keys](constant-keys.md).

**How it showed.** A static object holds a list behind Guava's `Suppliers.memoize`, and its constructor adds a shock to that list. The object is passed to a function that never reads the static field.
After an edit of the shock from 10 to 25, the function still gives 10.

**Cause.** `ConstantDigest` counts a part that cannot be copied by its fingerprint. That leaves out a memoized supplier's value, since one JVM may have filled it and another not.

**Fix.** A constant's digest notes whether it has met a memoized supplier or a library's cache. If so, an ordinary function's key ends with the identity of the initializer that made the constant, and the call is refused if `main` has changed what that field leads to.

**Rejected.** Filling the supplier to take its value would run code that plain Java may never run, such as opening a connection. Taking the value only where it is filled would make the key depend on which calls a worker has run.

**Test.** `MemoizingConstantsIT.anEditToWhatOneHasMemoizedIsSeen`, which printed 10 for 25 as an expected failure.

**Cost.** Such a call runs again after any edit to what that initializer reaches.

**A second fix.** First answers, and `Ref`s in a program that has any, had been left out, since their keys could not gain a part.

- A `Ref`'s digest now always holds that code. A first answer's released key names the content in the released encoding, which does not.
- A first answer whose arguments hold such a constant takes [the detour that static arrays take](5.4-constants.md), and the code is in all its keys. An ordinary identity would not do there, since it changes with each release, and the answer would go with it. So it is the lasting identity that the function would have if it called the initializer (`Coverage.ofLasting`).

`MemoizingConstantsIT.soIsOneInAProgramWithFirstAnswers` grew from the expected failure. An edit to the initializer can now replace such a first answer, as it would if the function read the field.
An answer that release 0.1.0 saved still stands after the edit, since nothing records what the supplier then held.
