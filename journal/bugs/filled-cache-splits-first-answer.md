# Filling an argument's `@Cache` gave a second first answer

**Found by** a tester, which was a model, after the fixes of constants and lazy fields.

**How it showed.** There were two finds, each with a constant as the argument.

- `main` fills a `@Cache double[]` between two like calls, and gets two answers. Release 0.1.0 refused that program.
- Release 0.1.0 saved one answer for a call from `main` and from a parent that had filled a `@Cache` sorted map. After the upgrade `main` gets that answer, and the parent a new one. A synchronized map and a lazy `Pattern` did the same. With no answer from 0.1.0, the sorted map gives one answer.

**Cause.** An array is in the key, and for a first answer a second run is a second answer, which [marked-cache-refused](marked-cache-refused.md) overlooked. The second find was not traced. Once the cache is filled, the call is probably no longer asked for under its released key.

**Fix.** The [lasting key](edit-loses-first-answer.md) leaves out every declared cache, and each lazy field that holds what its getter would give. An answer of release 0.1.0 is copied there when it is first served.

**Test.** `LastingAnswersTest.oneStandsWhenItsArgumentsCachesAreFilled`, whose first case printed false as an expected failure. `FirstAnswersTest` has the second find, on a folder that the release wrote.

**A second fix.** A `Ref` counted by its digest, which holds an array or a wrapped collection that is a cache. In the lasting key it now counts by the likeness of its content (`form/Likeness`), which a process takes once for each `Ref`.
That had been rejected because it fetches all content. But a call with no saved answer was fetching it already, to work out its released name.

`LastingAnswersTest.oneStandsWhateverTheCachesAndTheSharingInItsRefs` grew from the expected failure. The cost is one more walk of the content in the caller, and on each worker that begins such a call.
