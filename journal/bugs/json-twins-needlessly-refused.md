# Like objects in two JSON arguments were refused although nothing compared them

**Found by** an independent tester (a model). Commit 5be9dd05 caused it.

**How it showed.** A shell could not pass yesterday's and today's positions if one was unchanged, and Python could not pass one dict twice to a first answer.

**Cause.** `Twins` guessed from where like objects stand whether it matters that they are one.

**Fix.** It now finds out. If several arguments hold like objects, the call is made with them apart and with them as one, and is refused only if the two end differently.
A first answer cannot be tried twice, so it is still refused unless its code provably compares nothing (`IdentityUse`). That proof covers only fields, arithmetic, strings, files and calls of more such code.

**Tests.** `JsonPartsTest.aShellIsNotAskedIfItMakesNoDifference` and `aFirstAnswerThatComparesNothingTakesAnObjectTwice` were refused without the fix.

**Cost.** Such a call from a shell is read and made twice, one after the other. Python's calls are made once.

Trying only the two extremes missed the ways between them (`json-some-twins`). [A later fix](json-compared-identities.md) ended that, and replaced `IdentityUse`.
