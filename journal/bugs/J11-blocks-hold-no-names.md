# J11: a client's block of calls did not hold the content that it named

**Found by** reading every copy of an encoded value, since [a copy is not tracked](1.5-forget-frees-held-content.md). No cluster has shown it.

**Cause.** A client's `map` copies its calls' arguments into a block, or a template, and drops the originals. If the lambda captures a large array, they name its content, and only a cache held that name, which a census empties.
So while no call of the map was accepted, as when the cluster is busy, a `forget` could free the array.

**Fix.** A block and a template are carriers too (`HeldNames.Packed`). The functions that make them note them.

**Test.** `BlockTest`.

**Cost.** A test of one byte for each call in a block, and one weak reference for a block that names content.
