# A map's item was cut off from the `Ref` that held it

**Found by** an independent tester (a model).

**How it showed.** `cluster.map(rows, row -> others(ref, row))`, where `ref` held the rows and the function skipped its own by `!=`, gave [9, 10, 10, 10] for [9, 8, 7, 6]. Small rows were right.

**Cause.** After one large call, a map stores what its lambda captured, so the encoder no longer meets that beside the item. The check that the two share no object did not look into `Ref`s.
The same happened between two captured values, and with the `Ref` in the item. The refusal of an object without `equals` was skipped too.

**Fix.** A `Survey` lists its `Ref`s, and a call goes whole if their contents share an object with the rest of it.

**Test.** `MapBesideRefTest` printed `[0, -1, -1][2, -1, -1][2, -1, -1][-1, -1]` without the fix.

**Cost.** Such calls carry all that the lambda captured, as do those whose item and captured values both have a `Ref` with objects that lack `equals`. Each mutable item is looked up in each captured `Ref`.
