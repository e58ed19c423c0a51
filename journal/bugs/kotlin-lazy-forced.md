# Passing an object evaluated its lazy property

**Found by** a tester, which was a model.

**How it showed.** Passing a Kotlin object filled its `by lazy` property in the caller's own object, so `main` later read 100 for 150. A property that passed `this` overflowed the stack.

**Cause.** A library's `writeReplace` was called on the live object, only to see what it gives. Kotlin's evaluates the property.

**Fix.** The hook is not called if its code returns only new objects of classes with no `readResolve`, since the result could not be used. Otherwise it gets a deep copy of an object that can change. A deeply immutable object, and Guava's immutable collections, still get it themselves: such a hook may ask whether `this` is a constant, and keys must stay.

A copy alone would not have done for Kotlin. The initializer captures the caller's object, so it would still have run the program's code.

In the encoding of the first release the hook gets a shallow twin, because that encoding shows which parts are one object.

An unread memoized supplier that holds the program's code is now refused, with the remedy. Its lambda cannot be copied, and a supplier that can be would compute at another time than the original.

**Tests.** `LibraryStateTest`, with hooks that write to their object.

**Cost.** A Kotlin program that passed or returned an unread `by lazy` ran before, mostly with the right answer. It must now read the property first.
