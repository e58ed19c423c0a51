# 6.9 `--verify` and `replay` passed what differs

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** `--verify` passed a function that read the clock, if its result's `toString` threw or the number was in an exception's field.

**Cause.** The text was made inside the same `try` as the body, and exceptions were compared by class and message.

**Fix.** The text is made only for the report. The fields that the program's classes give an exception are compared by their encodings. Causes are not compared.

**Test.** `AnalystToolsTest.verifyComparesAnExceptionsFields`. It was not run on the old code.

## `replay`

**How it showed.** After two components of a record changed places, a `.call` file read as rate 5000 and notional 0.03, and `replay` exited with 0.
A call that had failed under the locale that `main` set "returned 1.5".

**Cause.** The file kept a routine's name and the bytes. An encoding leaves out the layout of a declared class, because on a cluster the function's identity covers it,
and the defaults travel with the bundle. The file outlives both.

**Fix.** The file keeps the layout of each class that has an object in the arguments, `Ref`s and codecs' values included (`Layouts`), and a program with another is refused.
An edit to any other class does no harm. It also keeps the settings of the bundle that the call was sent with, so a `finally` that puts the locale back does not mislead it (`SavedSettings`).
The zone, the locales and the properties are applied. What a JVM cannot change, such as a variable, is named, and a call that then returns gives status 1.

**Test.** `ReplayTest`. Before the fix its three tests got no refusal, "1.50 in Etc/UTC" for "1,50 in Asia/Tokyo", and status 0. It replaces the test that was expected to fail.

**What failed.** The first walk took a `Ref` for a leaf, as the encoder does, and so missed a class inside one. Re-encoding the arguments and comparing the bytes
was dropped on paper: two swapped doubles encode to the same bytes again.

**Cost.** A run that fails reads its bundle back and decodes the arguments once. The file holds the values of system properties whose names do not look secret.

**What is left.** Files of 0.2.0 open, with a notice that they cannot be checked. Arguments are by position, so swapping two parameters of one type swaps their values, as for any caller that is not edited.
An edit to a codec's own code is not noticed. Over 64 MB, `Ref`s are not opened, and the file has the layouts of all classes that `main` has met. The class of a `Ref`'s content is still checked as it is read,
but an ordinary class inside it that `main` never saw is not.
