# Forgetting one user's old result loses another's new one

Found by a tester, which was a model.

**How it shows.** London calls a simulation that uses a random number and the default zone. Tokyo later makes the same call, and gets a result of its own. After a `forget` of London's alone, Tokyo's call runs again and gets another number.

**Cause.** Tokyo's result is under a derived key, which a caller learns only from the stamp of the result under the plain key. Once that is forgotten, the newer result is on disk but out of reach.

**Fixes that were designed first.**

| Idea | What stands in its way |
| --- | --- |
| The derived result names the plain key, as it names content, so that forgetting keeps it | A retired result is absent until it is kept, so Tokyo could still run again in between. London's discarded answer would also come back. |
| Look for the derived key before saving | That key comes from the entries in London's stamp, which are gone, and which need not be those that Tokyo's program has read. |
| Save the stamp again beside each derived result, under a key in the same shard, and answer a miss with it | This is the likeliest. Every miss costs a second look-up, and new stripes must keep the two keys together. |

**A later look found a fourth way, which was not built either.** A retired result with a stamp could read as its stamp alone, which sends every caller to a derived key. Derived results would name the plain key, and forgetting would keep only that stamp for them. That answers both objections to the first idea.
But a result that is derived after the trace has ended would name a key that is then cut, so plain keys would have to join the census of held content. Hubs would have to drop cached stamps at the cut, and mending would have to tell such names from content. That changes each step of forgetting, to spare an ordinary result one more run.

**Fix.** The third idea was built, once its two obstacles proved small. A worker that was sent on to a derived key saves a `Signpost` beside the plain one: the old result's stamp and assumptions, with no outcome.
It does so when the derived call is granted and again when its result is saved, and a store takes every such record, so a signpost is as new as the newest result behind it. A store answers a miss with it, and that sends every caller to a derived key, London too.

- The signpost's key differs from the plain key in the last bit of each half. So the two share a shard in every layout of stripes, and they share the index's hash, so a claim's one test of the filters covers both.
- A signpost to a first answer is kept as first answers are. Otherwise an ordinary `forget` would cut the way to them, and London's next first answer is now behind one too.
- The same holds for keys that were derived because a file exists for one user and not for another.

**Tests.** `DerivedResultsTest` replaces the expected failure, and repeats its round with a longer gap until a witness shows that the cut fell between the two users. `ForgetTest` has the store's part.

**Cost.** Each result under a derived key takes two more small records for each step of its derivation, which `status` counts as results. A look-up that the filters cannot rule out reads the index twice. A signpost is a new kind of record, which an older release never asks for.

**Limits.** Results that were derived before this fix have no signpost. A result now also [waits for its signposts](signpost-lost-with-its-link.md).
