# A value was taken for unchanging when it was not

**Found by** a tester, which was a model.

## A half-built object

A constructor called its object's own function before it set a final field. The object was remembered as it was then, and a loss of 125,000 became a gain of 375,000. Pieces, bulk and the imprints of `Ref`s trusted final fields in the same way.

| Option | Verdict |
| --- | --- |
| Treat such classes as mutable | It changes encodings, and so the keys of first answers. |
| Remember nothing while a constructor is on the stack | A `map` in the constructor runs on other threads. |
| Forget all at each such store | A client's code is not woven. |
| **Remember nothing that holds a late field which is still zero or null** | Chosen (`HalfBuilt`). A field is late if a constructor sets it after `this` has escaped (`LateFields`). |

Each of the authors' classes is read once more, when it is first encoded. Only a program with a late field walks its values again, as they are remembered. An object whose late field is rightly zero is encoded at each call.

## A shared result inside a `Contained`

Two results of one call were one array, and a bump gave a delta of 0 for 60. The proof that a caller only reads lost a part at a cast to `Contained.Value`, since it knew only the bundle's classes and `java.util`. It now knows every class that is in the value.

## A `Ref` that looking ahead froze

A `Ref` was made, filled in a loop of calls, and then passed. Looking ahead passed it first, and the next write was refused. The interpreter now looks into a `Ref` that has not been passed, and holds the call if it has noted a write there.
A `Ref` is still frozen early if the call that would pass it is never reached, because an earlier one throws. A later write is then refused, with an error.

**Tests.** `ShortcutsTest` runs each program at sizes and speeds on both sides of each threshold, against plain Java.
