# Two exceptions let a shell pass copies in silence

**Found by** an independent tester (a model).

**How it showed.** Results that were passed on unedited gave 60 for 30, and 60 for 10.

**Cause.** An `"@id"` that Knotwork had printed was taken for the user's word that the object differs from those without it. Two arguments of one class were exempt altogether.

**Fix.** Both exceptions are gone, since [such a call is now tried both ways](json-twins-needlessly-refused.md). Only an id that the user has chosen settles the matter.

**Test.** `JsonPartsTest.aShellIsAskedWheneverItMakesADifference` failed without the fix.

**Cost.** If a function can reach a first answer and may compare objects, two books with a like item now need ids.
