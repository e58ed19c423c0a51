# A result could be saved without its signpost

It was found by reading, by a model. One try on a cluster did not show it.

**Cause.** [Signposts](forget-old-loses-newer-stamped.md) went at the grant and after the save. A commit that was repeated on a new link had none ahead of it, and the one from the grant was older than the result by the call's whole time.
If the worker then died, a `forget` could cut the way to a newer result, which was computed again.

**Fix.** They go ahead of every commit too.

**Test.** `CallsTest.aSignpostGoesAheadOfEachCommitOfItsResult`.

**Cost.** None.
