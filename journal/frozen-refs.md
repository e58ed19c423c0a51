# The content of a `Ref` is frozen

**Problem.** A `Ref` stands for its content by a digest, and a process may have one copy for two like `Ref`s. A change was found only when that very `Ref` was passed again. So it [showed in a like `Ref`](bugs/like-refs-share-content.md), or [did not show through an unopened outer one](bugs/nested-ref-bump-unseen.md). Each earlier fix had tracked one more way between two `Ref`s.

**Decision.** The write barrier refuses every write to content that has been passed or received (`guard/runtime/Frozen`). That is so in `main`, and in a function that made the `Ref`, which had the second bug too. A `Cluster` client [compares instead](bugs/like-refs-in-a-client.md).

| Question | Choice |
| --- | --- |
| How is frozen content told from static state, which `main` may change? | By a pattern of the four header bits that no other object has. A weak set would cost memory for each object, and a search from the `Ref`s at each write is quadratic. |
| Does it thaw when the `Ref` is dropped? | No. The error would then depend on the collector. |
| May a getter fill a field in steps? | Yes, if the encoding takes the field for lazy. `main` could do so before, and it changes nothing. |
| What if a function wraps what its worker's calls share? | That keeps its mark. The first version froze it, which would have let a function fill a shared lazy field in steps. This was found by reading, before it landed. |

**What was not deleted.** We expected the barrier to replace three things, and it replaces none.

- The seals serve a `Cluster` client. Under `run` they still catch a change to what a getter filled after the freezing.
- `OutcomeRefs` gives each result its own copy. Without it, objects with no `equals` from two like `Ref`s would be one key of a map, with no write at all.
- `StaticRefs` keeps that from copying one static `Ref` for each result.

**An array from a `Ref`** now comes back as the caller's own, as objects with no `hashCode` did. `RefTies` lost its test of which objects count. A function that only handed such a result on still returned a copy, since its own `Ref` did not count as opened. That held for objects too, and is fixed.

**Tests.** `FrozenRefsTest`. Three tests of `LikeRefsTest` changed: two wrote to received content or used `==` on equal lists to see who is who, and now use `indexOf` and an `IdentityHashMap`. The third expects its error at the write.

**Cost.** None of it was timed.

- Content that can change is walked twice more when it is first passed or opened.
- A buffer cannot be filled again for a new `Ref`. That holds too if the `Ref` was passed only by a call that was started early and never reached.
- A caller that gets one row fetches the whole matrix, unless the function returns a clone.

**What failed.** A first answer's key shows which of its mutable arguments are one object. So one that was passed a `Ref` and a row of it, or the same row from two calls, would silently have been asked again. The first version accepted that, and a reviewing model objected. To look under a second key would miss rows that are repeated inside a list. Such a result is now refused if the declared parameters of any first answer could hold one mutable object twice. The remedy, a clone, gives the old key. Only an object with no `hashCode` that a function handed on, which was wrongly a copy, can still give such a call a new key. We tried to refuse that too, where only a callee had opened the `Ref`. Its test then saw no refusal, probably since calls on one worker share whether a `Ref` is open. An error that depends on placement seemed worse, and it was taken back. By the same reasoning, the old key depended on placement too.

**Still open.** A worker has one copy for each digest. So a function that gets like `Ref`s from two calls finds their objects identical, and so does `main` if that function returns both. To part them would change the keys of first answers.
We looked again for a way round, on paper, and found none.

| Attempt | Why it fails |
| --- | --- |
| A copy for each result on workers too | Every call of `market()` would decode and hold the whole market, which is what a `Ref` is there to avoid. |
| Refuse a function that gets one digest from two results | That is any function which calls `market()` twice. |
| Refuse only when it compares their objects | They are one object by then, and so is a sound comparison within one `Ref`. A library's map has no hook. |
| Two handles on one content, parted when they are returned | `main` would be right, and the function itself still wrong. |
