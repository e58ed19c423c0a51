# A late grant is given back for ever

**Found by** the simulator's `chaos`, on seed 43, after a new table of calls had changed the order of some messages. One call had no holder for 10 seconds, although its trace showed a claim, a grant and a release every 9 ms.

**Cause.** A worker with no memory left gives back a grant that follows a `Wait`, since thousands of those can come at once when another worker is lost. Its reserve then opens the same request again, because nothing else is moving.
That should bring a grant at once, which is kept. But a hub at which another worker watches the key answers every claim with `Wait` first, so every grant looked late.

**Fix.** A request has a late grant given back only once. It is opened again only by the budget or the reserve, and its second grant is kept.

**Test.** `CallsTest.aLateGrantIsGivenBackForWantOfMemoryOnlyOnce`.
