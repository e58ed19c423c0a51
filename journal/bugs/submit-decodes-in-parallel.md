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

**The second fix, which was replaced.** Futures are completed as their answers arrive again. A process decodes one result at a time (`DecodingTurn`). A decoder that waits for half a second loses its turn, so the turn cannot be part of a deadlock.
`run`'s maps and forks were tried with the same class, and were right.

**A mistake on the way.** I first fetched a large result whole before its turn. A third tester (a model) showed that this filled a small heap, and lost the envelope's word that the result holds the caller's own objects. So that went again.

The turn left a result decoding beside the program's own thread, which takes no lock, and beside a decoder that had lost its turn (`submit-decodes-beside-caller`).

**Fix.** The barrier lets a function share only one kind of thing that is unsafe for threads: a static format. So `SharedFormats` looks, once for each lambda, whether the code that decodes its result could use one with no lock.
If so, `submit` says that, waits for the answer and decodes it on the caller's thread. All other results are decoded side by side again, and the turn is deleted.
A refusal was the other way, but a program that joins each future at once was right, and would have stopped working.

**Tests.** In `ClientDecodingTest`, `aResultThatUsesAnUnlockedFormatIsDecodedOnItsCallersThread` replaces the known bug's test, whose `hashCode` only printed and is still decoded beside its caller. `submittedResultsAreNotDecodedBesideEachOther` is unchanged.

With the search turned off, the former test fails.

**What a second model broke.** Any static field of an interface type counted as a format. So a result class with a format for its `toString`, and an unrelated constant such as a day count, made every `submit` wait.
And a format behind a static lambda was missed. Both now go by the field's own part of its class initializer (`FieldInitializer`).
`aFormatCountsBehindAStaticLambdaButNotBesideAnUnrelatedConstant` had both wrong before. A search for lambdas in static comparators was written and deleted, since a result cannot have one.

**Cost.** Such submitted calls run one at a time, and a deadline on their futures has no effect. A lambda's result type is erased, so one that returns a collection counts as returning any class that it makes. Any lock in a method is taken to be the right one.
