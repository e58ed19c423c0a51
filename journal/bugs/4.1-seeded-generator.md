# 4.1 A seeded generator passed for an unseeded one

**Found by** independent testers, which were models, at ca269c89: `programs/reseeded-random` and `programs/commons-math-seeded`.

**How it showed.** After `new Random()` and then `setSeed(42)`, a `map` gave [248, 1130, 2763] where plain Java gives [130, 1763, 2248], and the answer was saved.
Commons Math's `JDKRandomGenerator(42)` did the same, as did any subclass of `Random` with a state of its own.

**Cause.** A generator that seeds itself is as random when it is shared as when it is not, so the barrier exempted an object at the end of `Random()`, for good.
A later seed did not undo that, and every subclass's constructor came through the same place. `SecureRandom` was exempt as a whole hierarchy, though a seeded SHA1PRNG repeats.
And `RandomDataGenerator` makes its generator on first use, so that passed for a cache, which the library could then write to.

**Fix.** Being unseeded is now a bit beside the mark, and no longer takes its place. Only an object of exactly `Random`, `SplittableRandom` or `SecureRandom` gets the bit.
`setSeed` is a write like any other, and clears it. Of the secure generators, only those that mix a seed into their own entropy are on the list. What a lazily filled field holds is
shared state, and not a cache ([4.2](4.2-trust-by-name.md)).

**Tests.** `BarrierTest.nothingIsTrustedForItsNameOrShape` has six generators, and `whatMainChangesIsTracedToEveryFieldThatReachesIt` has a seed that `main` sets. Both fail on the old barrier.

**Cost.** A static, unseeded object of a subclass of `Random` is now refused, since nothing says where it keeps its state. So is a library's own unseeded generator, as before.
