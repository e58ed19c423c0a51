# 5.7: Objects in a `Ref` or an exception lost their identity or their fields

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** A trade beside a `Ref` of a map was not found in it. The trade in an exception was not the caller's own, nor the one in the exception's list. A static exception arrived as another.

**Cause.** Each `Ref`'s content and each field of an exception was encoded by itself, and an exception was always made anew.

**Fix.** An exception's fields may now refer to the objects of earlier fields and of the arguments. They are still encoded one by one, so that one unsupported field loses no other, and saved exceptions read as before.
An exception that a static field leads to travels with its names, and the switches for suppression and the cause travel too.

A value is refused if one of the program's objects with no `equals` is both in a `Ref` and elsewhere, or if two `Ref`s with one digest hold different ones (`form/RefObjects`).
Writing such an object as a place in the `Ref` was considered. It would fetch the whole content for one element, and the content is held softly, so it could still become two.

**Tests.** `ExceptionIdentityTest`, and the rows under "Refs" in `copies.txt`.

**Cost.** A program that passes `Ref.of(trades)` beside one of those trades, where the class has no `equals`, is now refused even if it never compares them.

**A second fix.** Reflection read a field that was left behind as null (`values/lost-field`). `Field.get` is now checked as a direct read is, in libraries too. `LostFieldTest` grew from the known-bug test that showed it.

**A third fix.** An array, a collection or a library's object that was both in a `Ref` and beside it arrived as two. Refusing those would stop each program that passes `Ref.of(matrix)` beside one of its rows.
So an ordinary function's arguments are now encoded a second time if they have such objects, and each then travels with its number in the content (`form/RefPlaces`). The receiver takes the object from its own copy, and holds that copy until the call ends.
The object still travels whole, so that its parts keep their numbers and a result can hold the caller's own.

`ConstantsTest.anArrayOrAListInARefAndBesideItIsOneObject` grew from the expected failure. Such a call now fetches the content even if it never reads it, and may not change the row even for a moment. A `Ref` with mutable content keeps a table of its objects, of about 4 to 30 bytes for each.

**A fourth fix.** A first answer's key cannot show the places without changing, so such a function is refused an array that is in a `Ref` and beside it (`form/TwinArrays`). A clone has the same key, and reaches any saved answer.
`LastingAnswersTest.anArrayInARefAndBesideItIsRefusedUnlessItIsAConstant` grew from the expected failure. It costs one more walk of arguments that have both a `Ref` and something mutable, and refuses a function that never compares the two.
Collections and libraries' objects are let through. Mostly only `==` tells them apart, and a user may have no way to clone them, so a refusal could put saved answers out of reach.

**Still open.** A method handle or `Unsafe` still reads null from a lost field. The two still arrive apart in a result, whose caller cannot hold the content for as long as it keeps the array, and between two `Ref`s. `KnownProgramBugsTest` shows the last.
Places in a result would make each caller fetch all the paths of a simulation to get the worst one. A refusal between two `Ref`s would stop scenarios that share one array of dates. Neither was built.
