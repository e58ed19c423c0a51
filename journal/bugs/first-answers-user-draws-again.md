# A user of a first answer draws again

**Found by** a tester, which was a model. A simulation had another value once its argument's cache was filled.

**Cause,** by reading. [The narrowing of like calls](draw-takes-like-result.md) leaves out a call with any origins.

**Open.** No fix was tried. Origins that are only first answers could be let through. The README lists it under like-call-draws-again, whose test shows another case.
