# Submitted results were decoded side by side

**Found by** an independent tester (a model).

**How it showed.** A client with one thread submitted 1,000 calls and then joined them. Some of the returned maps did not find their own keys, whose `hashCode` uses a static `SimpleDateFormat`.

**Cause.** Each result was decoded on a thread of its own as it arrived, beside the others and beside the program. A `Cluster` client has no patched JDK to make such a format safe.

**The first fix, which was undone.** An answer waited until a thread asked its future, and was decoded on that thread. That also kept the decoding away from the program's own thread.
A second independent tester (a model) broke it four ways in eight minutes:

- `complete(fallback)` or `cancel` at a deadline replaced answers that had come seconds before, and a sum was 0.0 for 15.0.
- Joining a `double` under the program's lock hung, since another result's `compareTo` wanted that lock.
- A `get` with a limit of one second waited 27 for a large result, through an outage.
- A large result that nobody had asked for was lost by `disconnect`.

A `CompletableFuture` has too many ways to be looked at for one to be completed late unseen.

**Fix.** Futures are completed as their answers arrive again. A process decodes one result at a time (`DecodingTurn`). A decoder that waits for half a second loses its turn, so the turn cannot be part of a deadlock.
`run`'s maps and forks were tried with the same class, and were right.

**A mistake on the way.** I first fetched a large result whole before its turn. A third tester (a model) showed that this filled a small heap, and lost the envelope's word that the result holds the caller's own objects. So that went again.

**Tests.** In `ClientDecodingTest`, `submittedResultsAreNotDecodedBesideEachOther` fails inside the format without the turn. `aResultThatNeedsItsCallersLockHoldsUpNoOther` guards against the deadlock.

**Cost.** One core decodes all submitted results, and one that is being fetched can hold up the next for half a second.

**Open** (`submit-decodes-beside-caller`). A result is still decoded while the program's own thread works, and that thread takes no lock. Waiting until it blocks would hang a caller that polls.
A decoder that has lost its turn goes on beside the next. That happens in a slow fetch, and for a result so deep that another thread walks it.
