# Three more ways in which an object in a Ref becomes two

**Found by** an independent tester (a model), who read the latest fixes of [5.7](5.7-refs-and-exceptions.md).

| How it shows | Cause, from reading |
| --- | --- |
| A row is not found in the second of two `Ref`s with equal content. | `RefsMet` keeps only the first content with each digest. |
| An object with no `equals` is in the `Ref`s of two records of over 64 KB. It counts twice, where smaller records are refused. | `Encoder` checks nested contents against the call's own objects, and not against each other. |
| A first answer gets two copies of the program's own mutable object. | `TwinArrays` refuses only arrays. |

**What was tried.** Telling contents apart by identity made the row a part of both `Ref`s, since a receiver has one copy for each digest. Refusing a first answer's own objects would stop programs that only read them.

**Fix.** All of a call's contents are now searched in one place, and like ones get copies of their own: see the fifth fix of [5.7](5.7-refs-and-exceptions.md). A first answer gets its arguments as an ordinary function does.

**Tests.** `RefTiesTest` and `CopiedValuesTest` have the three cases, which were expected failures.
