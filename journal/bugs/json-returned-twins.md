# A function that only returned two like arguments was refused

**Found by** an independent tester (a model). Commit 93481a4f caused it.

**How it showed.** From a shell, `pair(a, b)`, which returns `List.of(a, b)`, was refused with "the answer depends on that" if the two were alike.

**Cause.** [Such a call is tried both ways](json-twins-needlessly-refused.md), and the printed results are compared. With the arguments read as one, the result held that object twice, and so had an `"@id"` that the other lacked.

**Fix.** For the comparison, the arguments' own objects are printed without ids. Objects that the function made keep theirs, so a call is still refused if it shares them in only one of the two ways.

**Test.** `JsonPartsTest.aShellIsNotAskedAboutLikeObjectsThatAreOnlyReturned` was refused without the fix.

**Cost.** The result did not record the doubt (`json-returned-twins`), until [a later fix](json-compared-identities.md).
