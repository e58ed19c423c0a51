# A `Ref` that was bumped in place gave deltas of 0

**Found by** a tester, which was a model, with a risk analyst's loop. The manual had it as a caveat.

**How it showed.** A function, `main` or a `Cluster` client put its own array of 160 KB or more in a `Ref`, raised one element, made a call and lowered it again. The deltas were 0, with no error, and were saved.

**Cause.** `RefSeal` hashed large content at the first two passes, and then only for a share of the time. A loop whose calls were answered from a cache was never checked while its bump was in place.

**Fix.** The content is compared at every pass, and a change is refused.

| Option | Verdict |
| --- | --- |
| Hash at every pass | It is exact, and is what remains for content of up to 4 KB, for parts that show no fields, and for arrays beyond a quarter of the heap. |
| The `Snapshot` of large arguments | It covers no view, lazy field or library's bean, and it takes a library's word that an array never changes. |
| An `Imprint`: what each writable place held | Chosen. Immutable content costs nothing, and an array costs a comparison of memory. If a place differs the hash decides, so filling a lazy field is no change. |
| Put the maker's content under the write barrier | It would refuse a program that changes its array and then makes a new `Ref`, and a `Cluster` client has no barrier. A mark that only notes a write needs a header bit, and none is free. Not tried. |

**Test.** `BumpedRefTest`. All four of its tests failed without the fix.

**Cost.** Each pass of a `Ref` with mutable content takes time in proportion to that content, in the process that made it or in a client that has read it. From its second pass a softly held copy of its arrays doubles their memory. A function that was given the `Ref` pays nothing, since its copy is under the barrier.

A tester timed that once, on four shared cores. 4,000 calls that got one `Ref` of 80 MB from its maker took over 50 s, against 3.7 s before from `main` and 0.75 s from a function. With a `TreeMap` of 200,000 dates it was 34 s against 1.4 s. The remedy is to pass the `Ref` to one function that makes the calls.
