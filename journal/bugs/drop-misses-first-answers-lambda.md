# `drop` left a first answer that calls the dropped function in a lambda

**Found by** an independent tester (a model), in [my own fix](drop-takes-uncalled-first-answers.md) of the opposite mistake.

**How it showed.** A first answer called `quote` in the lambda of a `Knotwork.map`. After `drop quote`, that function had a new value, and the first answer kept the bad one. With a loop it was dropped.
The tester also got past the search with a method reference, a function object in an argument, a `toString`, an enum's constant that was found by name, and a static list that was filled through a variable.

**Cause.** `CalledMethods` listed the ways in which code calls other code, and the list lacked lambdas. Its test had lambdas only in initializers, which took another path.

**Fix.** This was the second fix of the kind, so the search is turned round. All that the function can reach counts, but for what only an initializer or a `toString` leads to. A way of calling that nobody thought of now drops the answer, as the manual says.
An initializer counts whole if it has variables, or if an enum's field is read.

**Test.** `IdentityTest.aFirstAnswerIsDroppedHoweverItCallsTheFunction`. All ten of its cases failed without the fix.

**Cost.** `drop` takes a few more first answers. One that turns any object into text goes with a function that some reachable `toString` calls.

**Left.** A table that one class's initializer fills in another class's field was still not followed. The search also took too much, and [was replaced](drop-takes-unrelated-first-answers.md).
