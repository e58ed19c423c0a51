# A change to a `Ref` inside an unopened `Ref` is not seen

**Found by** a tester, which was a model.

**How it showed.** `main` has a returned `Ref<Market>` that it has not opened, and gets the `Ref<double[]>` inside it from a call. It bumps that array and values the market again. Plain Java's delta is 100. The cluster gives 0 with status 0, also at 1825d213. Four other ways to the inner `Ref` are refused, as they should be.

**Cause.** From reading only: `Refs.Fetched.checkInner` checks inner `Ref`s only if this process holds the outer content. Here it was never fetched, so nothing ties the returned `Ref` to it.

**Fix.** [The content is frozen](../frozen-refs.md), so the write is refused. A `Cluster` client [compares it](like-refs-in-a-client.md).
