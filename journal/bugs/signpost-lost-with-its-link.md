# A result could be saved without its signpost

It was found by reading, by a model. One try on a cluster did not show it.

**Cause.** [Signposts](forget-old-loses-newer-stamped.md) went at the grant and after the save. A commit that was repeated on a new link had none ahead of it, and the one from the grant was older than the result by the call's whole time.
If the worker then died, a `forget` could cut the way to a newer result, which was computed again.

**The first fix** sent them ahead of every commit too. That was not enough (J8): a signpost is in another shard than its result, so it could still wait at a hub that then died.

**Fix.** A result is committed only once its signposts are saved (`SignpostGate`). A commit merges with any that is under way for its key, so a signpost that must outlast a `forget` is sent again if a weaker one was saved in its place.

**Test.** `CallsTest.aResultIsCommittedOnlyOnceItsSignpostsAreSaved`. It replaces the first fix's test, which asked only for the order.

**Cost.** A result under a derived key takes two commits in a row. If its worker dies just as it is saved, `forget` counts its age from the first of them.
