# An array beside a `Ref` arrived as two if the `Ref` lay in other content

**Found by** an independent tester (a model), at 1dc96121.

**How it showed.** A function summed the rows of a `Ref` but for the one that it was passed beside it, and gave 10 for 8. The record that held the `Ref` was over 64 KB, or was itself in a `Ref`.

**Cause.** The third fix of [5.7](5.7-refs-and-exceptions.md) looked only in the `Ref`s that the walk of the arguments wrote itself. So did the refusal of an object with no `equals`.

**Fix.** Each content keeps a list of the `Ref`s in it, and both follow those lists (`form/RefsMet`). A place also names the `Ref`s around its own. The receiver opens them, since it could not otherwise hand the two on as one.
A [client's map](map-item-in-captured-ref.md) follows the same lists. The encoding of a first answer's arguments is as it was.

**Tests.** Three tests of `NestedRefsTest` failed before the fix, and the fourth is a control. `MapBesideRefTest.theRefMayLieInAnother` was added afterwards.

**Cost.** A call that passes something mutable beside nested `Ref`s takes a lookup for each of those. An object with no `equals` that is in such a `Ref` and beside it is now refused, as the manual said.

**Still open**, under 5.7. A process does not look into a `Ref` that it has never opened. That matters only if it got the array by another way, and opening every `Ref` that is passed on would defeat its purpose.
