# Passing a value overflowed the stack, if a static table had a library's object as a key

**Found by** our own `RetentionTest`, in the first whole run of the tests after the fixes of part 5, which caused it.

**Cause.** A constant in a hash table is named by the digest of its key. The digest of a library's object with a `readResolve` takes a trial copy. The copy asked whether its parts were constants, which began the search of the same table again.

**Fix.** While a thread is finding paths, nothing that it encodes is named as a constant. That also makes a path independent of which other fields have been searched so far.

**Test.** `RegisteredConstantTest`. Its first two forms passed without the fix, since only a library's `readResolve` is ever tried.

**Cost.** None.

## The same search took minutes

With that fixed, `RestoreTest` stood in the same search for over ten minutes, when it ran after other tests in one JVM. Some static table had a great many keys that led into one deep graph, and each key's digest began again on a thread with a large stack.
I did not find which table. A key that is over 100 levels deep now has no digest, so such keys count as alike, and passing one of them is refused.
