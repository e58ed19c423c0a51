# Passing a constant that holds a Guava cache gave a false error

**Found by** a tester, which was a model, after the fixes of constants and lazy fields.

**How it showed.** A constant holds an empty `LoadingCache`. Passing it gives "A call ran out of memory or stack, with none left to describe it". Returning it threw the internal `Refusal`, which is no `KnotworkException`. A function that reads the static field itself works.

**Cause.** The constant's digest asked the cache for its size, to see whether it could be copied. The barrier refuses that for a shared cache, and describing the refused call asked again.

**Fix.** Nobody asks a shared cache. In a constant's digest a cache counts as it does in static state, and [the code that made it](memoized-in-constant.md) is in the key, since its loader may have captured anything.

**Test.** `MemoizingConstantsIT.oneWithACacheIsPassedAndReturnedUntilMainChangesIt`, for Guava and Caffeine. Its first call printed that error as an expected failure.
