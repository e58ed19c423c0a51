# `forget --first-answers` redraws a young result below a first answer

**Found by** a tester, which was a model.

**How it showed.** `booked` (a first answer) returns `simulated` (random), which calls `price` (a first answer). All are seconds old. `forget --older-than 30d --first-answers` says "Forgot 0 results". Then `simulated` has a new value, and `booked` serves the old one with no refusal. It showed in 2 of 2 runs, and not without `--first-answers`.

**Cause.** From reading only: `Forgetting.announce` salts `Knot.acceptFirstAnswer` whatever the age. That changes the key of every ordinary function that can call a first answer, kept draws included. `Salts.checkOrigins` refuses the first answer above only by time, which a young one passes.

**Fix.** The random function is refused, since only a first answer may draw. The salt still has `simulated` run again, and with a seed it gives the same value. [The origins of draws](../origins-without-draws.md) went too.

**Test.** `DependantsTest.aForgetThatFreesNothingChangesNothingBetweenTwoFirstAnswers`.
