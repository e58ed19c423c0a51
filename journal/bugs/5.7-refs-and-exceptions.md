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

**Still open.** Reflection reads a field that was left behind as null (`values/lost-field`). Arrays and libraries' objects that are both in a `Ref` and beside it still arrive as two.
