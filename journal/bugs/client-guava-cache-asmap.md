# What a client put in a cache through `asMap()` was not noticed

**Found by** a tester (a model) who was set on the fix of [6.3](6.3-client-static-summary.md). Commit ca269c89 has it too.

**How it showed.** `RATES.asMap().put("EUR", 0.05)` in `main`, and the function loaded 0.02.

**Cause.** A cache is compared only if the authors' code may store in it, which was judged by calls named `put` on the cache itself.

**Fix.** Asking for `asMap` counts too. This adds an exception to a guess: a cache that only another library fills by hand would still pass.

**Test.** `ClientStaticStateTest.whatItPutsInACacheThroughAViewIsNoticed`.
