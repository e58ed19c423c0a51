# A fallback was saved if it was itself a call

**Found by** a tester, which was a model. A loop of `late ? rough(x) : exact(x)` saved far less than plain Java's 1500000.

**Cause.** Our own fix for `slow-warning-refused`, which took any loop that went on with its calls to have only warned.

**Options.** Excusing a loop that goes on calling from the same place, or one that has printed, lets `if (late) { warn(); hurry = true; }` through. Neither was built.

**Fix.** That guess is gone. `Warnings` reads the statement under the test. A comparison is excused only if that prints or logs, and sets no variable that is read elsewhere. So a loop that warns only once now runs too.

Our first version also excused a print to any stream, and a call of any method that returns a time, even one that does work and times it. Rereading it showed both.

**Tests.** `TimeBudgetsTest` has four fallbacks that also print, and four warnings.

**Open** (`slow-warning-refused`). A warning through the authors' own method, or by a `boolean` that was set earlier, is refused if each of three runs is slow. It has an expected failure.
