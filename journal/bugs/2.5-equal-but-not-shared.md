# 2.5: equal arguments had two keys

Found by independent testers, which were models, at ca269c89 (`reports/equal-but-not-shared`).

**How it showed.** Two equal lists of 60,000 records, one with a shared `Issuer` and one with copies, got two answers from a function that draws a random number.

**Cause.** Beyond 256 KB the encoder writes a second sight of an immutable object as a reference, so that a shared graph cannot unfold into an exponential tree. It went by identity.

**Fix.** It goes by content. `EqualParts` numbers each part by the digest of its outline, in which its own parts are only their numbers, so the work stays linear. Mutable objects, lambdas and views stand only for themselves. The format and the decoder are unchanged.

That changes keys, which a saved first answer could not survive. So a function with `acceptFirstAnswer` keeps its old keys, and reaches what is saved under them. When such a call has no saved answer, and merging changes its arguments, its body makes the merged call and returns that answer.

**Rejected.** Forwarding in that way for all functions would have doubled the calls that have large arguments.

**Test.** `EqualArgumentsTest`, for both kinds of function.

**Cost.** Each immutable part beyond the first 256 KB of an argument is encoded twice and hashed. A first-answer call encodes its arguments once more.

**Still open.** A `Ref` that the program makes has one digest for all functions, and saved first answers depend on it, so it is left as it was. Two equal `Ref`s of more than 256 KB with different sharing still make two calls.
So is C6, which had the same row: after `forget` or `drop`, an open run keeps the old result while new runs compute another. `KnownSharingBugsTest` shows both.
