# A constant's key lacked content, and showed how its name was found

**Found by** a tester (a model) who was set on the core after the fix of [5.4](5.4-constants.md). There were six finds with one root.
The key of a constant was whatever a best effort gave: a digest made for another purpose, and every name that this JVM happened to know.

| Find | How it showed | Cause |
| --- | --- | --- |
| `unreadable-constant-not-in-key` | After an edit of 0.10 to 0.25, the old loss came back. | A constant with a formatter or a logger had the digest `UNKNOWN`, which matched itself. |
| `constant-digest-omits-fields` | An edited seed, and a shock that `main` put in a lazy map, were missed. | The digest left out each field that came from a hash code, and each lazy field whose getter reads a static. |
| `constant-behind-lazy-field` | `curve == MARKET.base()` was false. | The search ran once, and entered no lazy field and no object without a form. |
| `constant-alias-two-keys` | One call had two random answers. | The key held an alias only once the alias's class was initialized. |
| `unrelated-edit-loses-first-answer` | Adding a function that nobody calls lost a first answer. | An object was a constant if any function read its field. |
| `lazy-constant-overflows` | `StackOverflowError`. | To ask whether a constant can change took its digest, which copied it, which asked again. |

**Fix.**

- `form/ConstantDigest` covers all of the content, or the call is refused. A part that cannot be copied counts by the fingerprint that static state uses. A number made from hash codes is left out only if it is the object's own hash code and the object holds something that hashes by identity. In a library either will do.
- A filled lazy field is in the digest, unless running the getter again shows the same value. The digest lists those fields, and the receiver calls the same getters before it compares.
- A lazy field is a root like a static one that is still empty, and has a name below its owner's. The search also enters a `Ref`, a finished future, and the program's objects that have a codec or extend a JDK class.
- Of several names, only those are written that every JVM with the object must know: those whose classes Knotwork initializes, or else those of the class whose initializer made it (`StaticScope.certain`).
- A first answer is still asked for under its old key. If none is saved, the body forwards to the call in which only the fields that this function reads hold constants, as [2.5](2.5-equal-but-not-shared.md) does for equal parts.

A constant whose old digest was complete keeps its bytes, and a saved value with an old digest still decodes.

**Wrong ideas.**

- Names cannot simply leave the key. `x == NO_SHOCK` tells the constant from a like array, so those are two calls.
- A worker cannot leave out every lazy field because the barrier guards it. An initializer may have filled and then changed one.
- The forwarded call has a copy in the constant's place, so it would miss what a first-answer callee had saved under the constant's name. A function that can call another such function therefore forwards as before.
- Naming the objects of a static `Ref` inside that `Ref`'s own content would have made workers load `main`'s data. They are named only where they are passed alone.

**Test.** `ConstantsTest`. Every test failed before, with "10 10" for "25 25", 9.99 for 4.25, or the overflow.

**Cost.** Each encoding that meets a mutable object looks at the static data's lazy fields that are still empty. A constant has another key once `main` has filled a lazy field whose getter reads static state.
A first answer whose argument release 0.1.0 did not copy faithfully, and which holds one of these constants, was saved under a wrong key since the fix of 5.4, and runs once more.

**Still open.** For an ordinary function, and for a first-answer function that calls another, a new reader of a static field still changes the key of a call that is passed its object. The ordinary one then runs again, and gives the same answer.
The value of a library's memoized supplier is not in a constant's digest.
