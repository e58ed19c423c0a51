# 5.2: An object that can change was taken for immutable

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** A rate that was bumped by reflection gave one price six times. Callers shared a result and saw each other's changes. A book with a final list arrived as two books.
A function rotated a list of like accounts with no error. A `Ref` inside a large argument was changed unnoticed.

**Cause.** A private field that only constructors assign counted as final. Only the top object decided whether one object stays one. The check after a body compared only bytes.
A reversed comparator and a `Ref` counted as leaves.

**Fix.**

- Only final fields are fixed. An object with `equals` and final fields is numbered whenever anything with an identity was written inside it, and a byte after it says so. Read-only wrappers, lambdas that
  capture, and classes whose `equals` only compares references are numbered too.
- The check after a body follows the objects that the decoder numbered (`form/Originals`). A first idea was to compare the two lists of numbers. That gives false alarms for `Set.of` with like elements,
  whose order differs in each copy, so the thorough comparison writes each object's number into the bytes, which also sorts such sets.
- A comparator counts when a value is judged immutable, and the `Ref`s in a large argument are checked each time that it is passed.

**Tests.** The rows under "One object stays one" in `copies.txt`, `GeneratedCopiesTest`, and `SharedPartsTest`.

**Cost.** A class whose fields are not declared final is no longer shared between callers, repeated from memory or passed by digest. Passing one object twice is now another call than passing two equal ones, if it can change.
