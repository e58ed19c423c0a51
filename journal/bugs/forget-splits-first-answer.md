# `forget --first-answers` left two answers for one call

**Open. Found by** a tester, which was a model. With an age between the first runs of two builds, one got 200 and the other 100, in two runs of two.

**Cause,** by reading. The lasting record is freed, and the younger `ENTRY` record stays. It is bug 11.5 with no restore. It has no test of its own.
