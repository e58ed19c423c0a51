# A saved result brought one run what another had cached

**Found by** trying what [the fix for static caches](cache-outlives-run.md) had left out.

**How it showed.** A function returned an object whose `@Cache` field shared or copied a static cache. A trade was amended, and the next run got 300 from that object where plain Java gives 600. It showed for a synchronized map, for a copy of one, and for an array. A constant, and a part of a `Ref` that was passed, were sound.

**Cause.** A plain collection is emptied when it is encoded. A wrapped one or an array cannot be, and travels with what it holds.

| Option | Verdict |
| --- | --- |
| Empty wrapped collections too | It changes encoded bytes that first answers' keys cover, and nothing says what an empty array is. |
| Refuse a cache that is also a static one | It misses a copy, and what a cache holds has no mark. |
| Refuse every such result of a function that reaches a static cache | It refuses a curve with its own table of values. |
| Let only the run that made it use such a result | Chosen. It refuses nothing. |

**Fix.** The encoder tells when it copies a filled cache into an outcome or a `Ref`. If the function's static fields can lead to a declared cache (`StaticCaches`), the result's footnote names the run. Another run asks under a derived key, as it does for [another native library](native-library-replaced.md). A caller that is given such a result and returns any `Ref` gets the note too, since it may hand one on unopened.

**A part that this missed.** A tester, which was a model, passed the static holder as an argument, and the callee copied its cache. A constant travels by its name, so the callee read this worker's own table although it named no static field.
Now a function that takes any object counts too, if any constant of the program can have a cache in it.

**Cost.** Such a function runs once in each run that needs it. Callers that return plain values stay saved. A function that reaches no static cache, and can be given none, pays nothing, which the test checks.

**Later.** A first answer, and a cache in a passed `Ref`, [got past this](21.4-state-crosses-runs.md).

**Test.** `CachesOfRunsTest.aSavedResultBringsNothingThatAnotherRunHasCached`. A draft of it showed the bug.
