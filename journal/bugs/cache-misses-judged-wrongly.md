# A cache's misses were refused in sound programs, and excused in unsound ones

**Found by** a tester (a model) who was set on [the check of shared caches](coarse-key-still-passes.md), as `check-then-put-refused`, `invalidate-hides-misses`, `seeded-cache-hides-entries` and `main-loads-with-other-loader`.

**How it showed.** A helper with `getIfPresent` and `put` was refused when it had a null or an exception in place of a value, ran in a parallel stream, or was used by `main` after a call.
A callee that read and then invalidated its parent's key gave 0.0 for 1.5, its `invalidateAll` did not reach the parent, and one entry from an initializer let any miss pass.

**Cause.** Every miss that no store followed counted as a question about what is there. An invalidation excused earlier misses as well as later ones, and changed only one call's view. A cache with an initializer's entry was taken for a fixed table.

**Mend or undo.** We kept the mechanism. The old search would have brought back values saved from another run's lossy key, and its own refusals of sound keys. It was right about invalidations and seeded caches only on one worker, as the mended check is.

**Fix.** `CacheAsker` tells whether the method that looks goes on to a `put`. Such a miss, and one in a seeded cache, is refused only if the worker's cache holds the key when the call ends. That is a look at bytecode, but it only lifts a refusal.
A miss is excused only by an invalidation that came before it. After another call's invalidation, a call checks its own entry as it would a stranger's, so a differing value is refused.

**Wrong guess.** At first any `put` in the method counted. A pool's thread has no entries of its own, so a method that puts and then looks again would have got null there. The `put` must come after the last look.

**Tests.** In `BarrierTest`, before the fix, `helperThatDoesNotAlwaysStore` printed `[refused, refused, Refusal]`, `missBeforeInvalidation` `[null]`, `invalidationByAnotherCall` `[10]` and `loadIntoATable` `[5, null]`. `SharedCachesTest` has the helper in `main`.

**Cost.** Each miss walks the top of the stack. The time was not measured.

## Entries stay in their process

**What was left** (`cache-entries-stay-in-process`). A function missed what `main` or another worker had loaded into a seeded cache, ran its own loader where `main` had used another, and kept an entry that a callee had invalidated elsewhere.

**Fix.** Nothing is carried between processes. Instead [the bytecode](coarse-key-still-passes.md) must show that it cannot matter. A cache has one loader, and is named by its field wherever it is filled, so that all of its loaders can be found.
A look that can tell a miss from a hit is refused if any code fills the cache, or on a hit if any code invalidates it. Only the initializer that makes a cache may seed it, since a worker may not have run another.

**Wrong guess.** We knew two shapes of check and `put`. `KeptValuesIT` had a third, which looks again after its `put`.

**Test.** `SharedCachesTest.noCallReliesOnWhatAnotherProcessHasLoadedOrInvalidated` replaces two expected failures, which had printed "5 null" and "5 1".

**Cost.** Two loaders whose keys never collide are refused, and so is a helper that is passed the cache.

**Open** (`sound-cache-use-refused`). `main` is refused the size of a cache that its calls have used, and its `put` refuses later calls. Both are explicit errors that name `@Cache`. `KnownCacheBugsTest` shows them.
