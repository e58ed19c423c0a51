# Looking ahead could take all of a thread's time

**Found by** a tester (a model), as a lead: `main` used a whole core, and made two calls a second although their results were saved. The answers were right.

**How it showed.** A loop of 20,000 turns, each with one call that can be foreseen and one that cannot, got through 32 turns in ten seconds on a loaded machine. One that caught every third call's exception and made another call got through 592.

**Cause.** Each unforeseen call set off a pass over the next 4,096 calls. Only passes that start nothing were rationed, and these each started one, at the window's far end.

**Fix.** After eight long passes that each came sooner than the one before had taken, a thread rests for as long as each pass took. Looking ahead then takes at most half of its time.

**Test.** `LookaheadTest.aLoopWithAnUnforeseeableCallDoesNotSearchItsWholeRestInEachTurn` counted 1,254,642 calls found for 20,300 made.

**Cost.** A long call that is reached during a rest waits alone.

The same tester suspected that a stop at a park inside one of the JDK's initializers could break that class for good. By reading, it cannot: the stop is made only if `Asker.find` meets the program's code before any such initializer.
