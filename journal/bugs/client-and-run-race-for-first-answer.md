# A client and a run that raced got a first answer each

**Found by** a model, by reading. The test then showed it on real processes.

**How it showed.** A `run` asked a first answer with a hash table of enums. While the body ran, a `Cluster` client made the same call. The body ran for each, and each kept its own value for good.

**Cause.** [A client draws the order of such a table](../a-clients-orders.md), so its answer is saved under a key that shows no order. Other callers have one order, which a body may follow, so their key shows it. Each looked under the other's key first, and nothing decided between two that had both found nothing.

| Option | Verdict |
| --- | --- |
| Each looks under the other's key again after saving | One of the two is sure to see the other, but it cannot tell whether that one has already been served. |
| One key for all | A second order would get an answer that follows the first. |
| Run the body as a draft, and let a third key decide | Both bodies still run, and a draft has rules of its own about turns. |
| **The first order to need an answer makes it under the clients' key** | Chosen. The two calls are then one call at the shard, and the body runs once. |

**Fix.** A note says which order that is (`Relay.make`). It copies the answer to its own key. Any other order sees from the note that the answer is not a client's, and makes its own as before.

**A twin.** The first version of the test failed with the fix, and with no race at all. Its client had more libraries than its `run`, and so was another build. Such a caller is refused by a note of where the answer is, but the two kinds kept that note under different keys, so each silently made an answer. It is now kept under both.

**Cost.** Three more saves for each new answer with such a table, when the caller is no client. Other calls pay nothing.

**Limit.** A client can agree with only one of two orders that have an answer each.

**Tests.** `ClientOrdersTest.aClientAndARunThatRaceShareAFirstAnswerAndAnotherOrderHasItsOwn` and `aClientIsToldOfAnotherBuildsFirstAnswerForSuchATable`.
The first let the body end after ten other calls of the client, and passed without the fix, since the client had not yet begun its own. It now waits 8 seconds for a second body. A slower machine can make it miss the bug, and cannot make it fail.
