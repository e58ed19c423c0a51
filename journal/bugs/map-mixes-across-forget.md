# One map mixed a freed first answer with its successor

**Found by** a tester, which was a model (`journal/finds/fixes/map-mixes-across-forget`).

**How it showed.** A `forget --first-answers` came between two items of one `Cluster.map`, whose sum was -39,597 for 0. There was only a notice.

**Cause.** [The client's check](freed-answer-mixes-call.md) knew two scopes, one call and a whole `main`. A map lies between them. Python's `map` had the same gap.

**Fix.** Each call keeps the dates of its first answers. A map joins those of the answers that it takes, and fails once they span the cut, as it does after a `drop`.
The dates are joined as an answer is taken, and not as it arrives, because Python's map can be served an earlier call's answer without sending anything.

**Cost.** One read of a volatile field for each item. A map can fail although none of its items asked for the freed answer again. The session goes on, and the map can be repeated at once.

**Test.** `DependantsTest.norDoesOneMapOfAClientOrOfPython`.
