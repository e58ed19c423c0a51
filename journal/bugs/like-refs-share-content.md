# Two returned `Ref`s with like content were one

**Found by** a tester, which was a model, beside [the fix of 12.1](12.1-inner-refs.md).

**How it showed.** A client got `Ref<int[]>`s of zeros from two calls, and wrote to one array. The other changed too.

**Cause.** A process had one `Ref` for each digest. A worker's barrier refuses such a write, but a client and `main` have none on that content.

**Fix.** There, each reading of an outcome has its own `Ref`s (`OutcomeRefs`), which include those in their contents. Deeply immutable content is still held once. Passed on, like copies encode as one, as they did, so the call's key stays. An object from any of them keeps its place in the content.

| Option | Verdict |
| --- | --- |
| Compare the content at each `get` | It is quadratic in a loop, and misses arrays that were both taken first. Not built. |
| Make each a `TiedCopy`, which stays apart when passed | A first answer's key shows which mutable objects are one, so saved answers would be lost. A list of 1,000 jobs that each hold `market()` would put 1,000 copies on a worker. Not built. |
| Keep them apart when passed only once they are opened | The key would depend on whether `main` had looked, which gives a second first answer. Not built. |

**Tests.** `LikeRefsTest`.

**Cost.** Each result whose mutable content is read fetches and holds its own copy, as plain Java would make one. A call that is given `book()` and an object from another `book()` has a new key, since they are no longer tied.

**A regression.** A tester, which was a model, found that 400 results with one static `Ref` of 8 MB filled the heap. A program whose static fields are declared to lead to a `Ref` now shares as before, and keeps this bug. One that hides its `Ref` behind an interface still gets copies.

**Later.** A worker has one `Ref` for each digest, so like `Ref`s that pass through a function come back as one. [Frozen content](../frozen-refs.md) keeps a write from showing that. `==` still can.
