# A cache hid a question about a file

**Found by** an independent tester (a model).

**How it showed.** Prices depended on a file through a lazy getter or a Caffeine cache. When the file appeared, only the call that had filled the cache ran again.

**Cause.** An answer was kept for the whole copy of the program only if a library asked, after the call had used a cache. The authors' own questions and those of callees stayed with the one call.

**Fix.** Before any write that the barrier allows to shared state, all that the call has assumed so far is added to what every later result of that copy assumes.

**Test.** Both forms of `CallersInputsTest.everyResultFollowsAFileThatALazyFieldRemembers` mixed the two states without the fix.

**Cost.** Nothing says whether the cached value came of the answer. So where calls ask about files of their own and then use a cache, later results carry all those questions, run again when any such file comes or goes, and can reach the limit of 64 KB.

**Not covered.** A field with `@Cache`, for which the program vouches, and what a first answer asks itself and then caches.
