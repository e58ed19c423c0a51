# `contain` failed a call that plain Java would not have

**Found by** testers, which were models. The last four rows were found by reading, during the fix.

| How it showed | Cause |
| --- | --- |
| A sound trade had an `OutOfMemoryError`. | A shallower call that waited in the same child was taken for its caller. |
| A closed terminal gave a `VirtualMachineError`. | SIGHUP was not among three listed signals. |
| A pricer's fallback from a cycle was lost. | Callers got a cycle as an exception, and nobody asked whether they caught it. |
| A wrapped overflow gave 200 for 290, and the wrong `reason()`. | An overflow among the causes counted. |
| A map's first item threw, and the call had a timeout. | Later items were charged. |
| A fallback that called another function was lost. | That call ended in a copy of the overflow. |
| So was one in a map's item, or after 100 catches. | Knotwork threw the swallowed error again. |
| A map whose items each fit had a full heap. | Its lambdas waited side by side in the child. |
| A crash under other settings could be kept. | An uncontained call's crash was passed to all who waited. |

**Fix and cost.** See [what counts as proof](../proving-a-harm.md#what-counts-as-proof). A wrapped or caught error is refused, since its outcome depends on the size of a stack or a heap.

**Tests.** `ContainProofTest`, and the last three of `ContainedHeapTest`. The last row has none.
