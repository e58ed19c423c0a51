# A client changed a `Ref`'s content, and another `Ref` showed it wrongly

**Found by** testers, which were models. It is what [an earlier fix](like-refs-share-content.md) left open.

**How it showed.** Two like `Ref`s that passed through a function came back as one, so a write to the first showed in the second. And a client picked an inner `Ref` from an unopened outer one by a call, changed it, passed the outer one, and got the old answer.

**Fix.** A `Ref`'s content is frozen once it is passed or received. A `Cluster` client has no barrier, so `FrozenContents` keeps the seal of each content that can change, by its digest.

- When a received `Ref` is passed, the client reads its manifests, which name all the contents under it. It compares those that it holds. So a change that is undone after the call is caught too.
- `close` compares every content of which the client has had a copy, and throws. The run then counts as failed.

| Option | Verdict |
| --- | --- |
| Compare all contents at each call | It is quadratic for a client that reads many results. |
| Compare those that went into the call which made this `Ref` | It needs no read, but each of 40,000 results would compare the whole market again. |
| Drop a seal with its `Ref` | A program often keeps the array and drops the `Ref`. The seals are held softly. |
| At `close`, compare the program's own contents too | It refuses a buffer that is filled again for a new `Ref`, although nothing can show the old content. |

**Tests.** `ClientRefsTest`. Without the fix it printed 5 for 0, and 1 for 2. `LikeRefsTest.twoReturnedRefsWithLikeContentStayTwo` wrote to received contents, and now expects the error at `close`.

**Cost.** While a client holds a content that can change, the first pass of each received `Ref` takes a round trip. `close` hashes the contents that are still in memory. Neither was timed.

**Limits.** The error at `close` comes after the program may have printed a wrong value. It does not come after `disconnect`, or while the cluster is out of reach. A content whose `Ref` was dropped escapes if memory runs short or a `forget` passes before the check.
