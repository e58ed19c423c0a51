# A worker whose cache hangs holds a new program's calls

**Found by** a tester (a model), in `finds/record`.

**How it showed.** Writes to one worker's cache hung. A new program got no answer in 75 seconds beside two sound workers, and `health` said healthy.

**Cause.** One thread hung in `write`, and the rest waited for it. One hung call counted only in a method that takes a path, since a program's read or write may be of a pipe.

**Fix.** It also counts if the nearest caller outside the JDK is Knotwork's cache of code, which uses only files. The worker is set aside after 8 seconds.

**Test.** `HungCallsTest` has the rule, and the find's own case the whole.
