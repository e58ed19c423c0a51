# `drop` refused the name that an error suggested for a local class

**Found by** a model, from reading the code.

**How it showed.** A first answer in a local class was refused after the drop of a function that it might call. The error suggested `knotwork drop --keep Main.1Feed.f`, and that command refused the name.

**Cause.** The control leader wanted each part of a name to be a Java identifier. The compiler's name for a local or anonymous class begins with a digit.

**Fix.** Any part before the method's name may begin with a digit. Matching such names needed no change.

**Test.** `DiscardedResultsTest.dropTakesTheNameThatTheErrorSuggestsForALocalClass` failed at the command without the fix.

**Cost.** There is none, and no stored format changed.
