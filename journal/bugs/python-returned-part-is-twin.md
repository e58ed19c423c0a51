# A part that a function returned became another object in Python

**Found by** an independent tester (a model).

**How it showed.** `without(book, largest(book))` was 100.0 in Java, and 350.0 from Python. The leg has no `equals`.

**Cause.** The stream trusted Python to say which dicts are one object, but a result that held an argument's object came back as a new dict.

**Fix.** Python labels every dict that it passes, and the answer repeats the label wherever it holds that object. The result's dict remembers which one it stands for, and takes that one's label when it is passed on.
An `"@id"` is repeated in the same way, in a shell too. Returning the caller's own dict was the other way, but a script that edits a result would then edit its argument, and a dataclass would come back where a dict did.

**Test.** `JsonPartsTest.aPartThatAFunctionReturnsIsStillThatPart` failed without the fix. For the shell's part of the report, see [json-part-becomes-twin](json-part-becomes-twin.md).

**Cost.** Each dict in a request takes about 50 more bytes. Such a part of a result is of a subclass of `dict`, and keeps its original alive.
