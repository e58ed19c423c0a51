# A rename parts a random parent from its child

**Found by** a tester, which was a model. The child seeded by `nanoTime` and logged a null's message. It ran again, and its parent stood.

**Cause,** by reading. [The fix for renames](logged-null-draws-again.md) saves a random result with no names, but not one that has only read a clock. That fix stays, since the old bug needed fewer conditions.

**Open.** No fix was tried. A parent could keep the names if it came of another draw. The README lists it under cached-generator-draws-unseen, whose test shows another case.
