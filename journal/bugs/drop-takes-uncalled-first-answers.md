# `drop` discarded the first answers of functions that never call the dropped one

**Found by** a tester, which was a model, after [the first fix](unrelated-drop-loses-first-answer.md) of this kind.

**How it showed.** A class had a static table of method references, with `Model::bond` in it. After `drop Model.bond`, a first answer in that class, which called nothing, went from 4.25 to 9.99. So did one that only read another constant of such a class.

**Cause.** "What its code calls" was all that the function could reach without reflection. That has every initializer with all its lambdas, and the `toString` of every object.

**Fix.** `CalledMethods` follows only calls. Of an initializer it takes the statements that name a field which that code reads. Answers that were saved after a drop have its salt in their keys, so a new drop is stored with `==` in front, and older salts count as they did.

**Test.** `IdentityTest.aFirstAnswerIsNotDroppedWithWhatItsClassOnlyNames`. Its last row has the old rule, under which the answer goes.

**Cost.** Where the search misses a call, as through a table that another class fills, the first answer stays until it is dropped by its own name. That can be mended, and a lost answer cannot. The search missed far more than that, and [was replaced](drop-misses-first-answers-lambda.md).
