# An earlier release's first answer outlasted the one that it came of

**Found by** a tester, which was a model. After an upgrade and a `forget --first-answers`, `price` gave 200 and `booked`, which returns it, gave 100.

**Cause.** Such an answer has no origins, and so passed every cut.

**Fix.** If its function might call a first answer, it counts as coming of one of any age. After such a `forget` or a restore it is refused until an operator keeps or drops it.

**Test.** `FirstAnswersTest.oneOfTheLastReleaseIsRefusedOnceAnotherThatItCallsMayHaveBeenFreed`, on a folder that 02897ca5 made.

**Cost.** It is also refused if its callee has stayed.
