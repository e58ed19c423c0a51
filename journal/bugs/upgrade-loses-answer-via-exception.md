# The upgrade replaced a first answer whose large argument came back in an exception

**Found by** an independent tester (a model).

**How it showed.** A book of over 256 KB goes into a function that returns a `double`, and comes back in a field of its exception. `main` then passes it to a first answer. After the upgrade from ca269c89, that read its file again.

**Cause.** [The fix for relayed arguments](upgrade-loses-relayed-large-argument.md) took calls and results for the only ways out of a function. So this one still got its arguments with their equal parts merged.

**Fix.** In a program that has first answers, they are not merged either if the function can have an exception with a field that is neither a primitive nor a string. A large library or reflection counts as making one.

**Rejected.** Never merging in such a program is simpler, but would give two answers to the ordinary function of `EqualArgumentsTest`.

**Test.** `RelayedKeysTest` failed for an exception that is thrown, inherits its field, is a cause, or is made by a method reference. The rule for libraries and reflection was not tried.

**Cost.** Such a function runs twice for equal large arguments that differ in their sharing, as it did under ca269c89. Each function of such a program has its classes looked through once.
