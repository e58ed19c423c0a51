# Passing a value overflowed the stack, if a static table had a library's object as a key

**Found by** our own `RetentionTest`, in the first whole run of the tests after the fixes of part 5, which caused it.

**Cause.** A constant in a hash table is named by the digest of its key. The digest of a library's object with a `readResolve` takes a trial copy. The copy asked whether its parts were constants, which began the search of the same table again.

**Fix.** While a thread is finding paths, nothing that it encodes is named as a constant. That also makes a path independent of which other fields have been searched so far.

**Test.** `RegisteredConstantTest`. Its first two forms passed without the fix, since only a library's `readResolve` is ever tried.

**Cost.** None.
