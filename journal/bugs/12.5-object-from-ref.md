# An object that a call took from a `Ref` was no longer a key

**Found by** a tester, which was a model. The manual had it as a caveat.

**How it showed.** Trades were netted by a party with no `equals`, which calls took from a `Ref` of the book. Java gave `[0]`, and the cluster `[100, -100]`.

**Cause.** An outcome named an object's place in an argument's `Ref` only if it held that `Ref` too.

**Fix.** It always does for an object of an ordinary class that hashes by identity. Arrays and collections stayed copies [until later](../frozen-refs.md), since a caller that wants one row must otherwise fetch the whole matrix.

**Tests.** Two in `ReturnedObjectsTest`.

**Cost.** Such a result is encoded twice, and looking ahead cannot use it. A caller that has not opened the `Ref` fetches it. A function that was given the `Ref` may no longer change such a result, which in plain Java changes the content.
