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

**A second fix.** Reflection read a field that was left behind as null (`values/lost-field`). `Field.get` is now checked as a direct read is, in libraries too. A test of `CopiedValuesTest` grew from the known-bug test that showed it.

**A third fix.** An array, a collection or a library's object that was both in a `Ref` and beside it arrived as two. Refusing those would stop each program that passes `Ref.of(matrix)` beside one of its rows.
So an ordinary function's arguments are now encoded a second time if they have such objects, and each then travels with its number in the content (`form/RefPlaces`). The receiver takes the object from its own copy, and holds that copy until the call ends.
The object still travels whole, so that its parts keep their numbers and a result can hold the caller's own.

`ConstantsTest.anArrayOrAListInARefAndBesideItIsOneObject` grew from the expected failure. Such a call now fetches the content even if it never reads it, and may not change the row even for a moment. A `Ref` with mutable content keeps a table of its objects, of about 4 to 30 bytes for each.

**A fourth fix.** A first answer's key cannot show the places without changing, so such a function is refused an array that is in a `Ref` and beside it (`form/TwinArrays`). A clone has the same key, and reaches any saved answer.
`LastingAnswersTest.anArrayInARefAndBesideItIsRefusedUnlessItIsAConstant` grew from the expected failure. It costs one more walk of arguments that have both a `Ref` and something mutable, and refuses a function that never compares the two.
Collections and libraries' objects are let through. Mostly only `==` tells them apart, and a user may have no way to clone them, so a refusal could put saved answers out of reach.

**A fifth fix** replaced the refusals of the first and the fourth. An array still arrived as two in a result, or from two `Ref`s. These were weighed:

| Option | Verdict |
| --- | --- |
| Refuse | It stops scenarios that share one array of dates. |
| Refuse only code that may compare | `Map.get` and `List.contains` compare, so that is nearly all code. |
| Store the contents together | A large base would be stored again with each scenario. |
| Places in a result | Each caller would fetch all the paths of a simulation to get the worst one. |
| A table of ties before the value | Built (`form/RefTies`). |

Each content keeps its digest. The table says which of its objects are those of another content, and the receiver decodes a tied copy in which they are replaced. A shared object belongs to the largest content, which stays the one copy that all calls use.
In a result, the content is given the object that lies beside it, or the caller's own argument, so nothing is fetched. A tied copy knows those objects before it is opened, and so is handed on rightly.

A method handle read null from a lost field. An exception that lacks a field is now refused at once, as for a client, if the program's code names a way to read it unchecked.

**What failed.** `RefTiesTest` passes 3,000 random graphs of arrays, lists and `Ref`s, and found four faults in the first version. An inner content took objects from the one around it, and the two opened each other for ever. A check for changes did the same.
A place named an inner `Ref` without its row, and a table's plain names were counted among the arguments' `Ref`s. Another of its tests shows an older wrong answer, which is now fixed: a whole `TreeMap` beside a `Ref` of its range arrived as that range.

**Cost,** which was not timed. A value with ties is walked twice, and a tied content is decoded once for each table, not once for each digest. Passing it on opens the contents that it takes from. A call with several of its caller's own mutable `Ref`s takes one lookup in a cache.

**By design.** A result that is part of an argument `Ref`'s content, and comes without that `Ref`, is a copy, which its caller may change. The arrays inside a library's immutable beans are not tied between contents.
