# `forget --first-answers` redraws a young result below a first answer

**Found by** a tester, which was a model.

**How it showed.** `booked` (a first answer) returns `simulated` (random), which calls `price` (a first answer). All are seconds old. `forget --older-than 30d --first-answers` says "Forgot 0 results". Then `simulated` has a new value, and `booked` serves the old one with no refusal. It showed in 2 of 2 runs, and not without `--first-answers`.

**Cause.** From reading only: `Forgetting.announce` salts `Knot.acceptFirstAnswer` whatever the age. That changes the key of every ordinary function that can call a first answer, kept draws included. `Salts.checkOrigins` refuses the first answer above only by time, which a young one passes.

**Open.** No fix has been tried. The tester suggests leaving that salt out of the identity of a function below a first answer, or refusing a first answer whose kept draw that salt has ended.
