# A restore brings back first answers whose `forget` is in the audit

**Found by** a tester, which was a model.

**How it showed.** One coordinator is copied, a bad price is freed by `forget --older-than 0s --first-answers`, and another coordinator is copied. After a restore from both, `audit` lists the `forget`, so the manual does not ask to repeat it. In two runs, 23 and 20 of 30 calls got the bad price. None does if both are copied afterwards.

**Cause.** From reading only: the control group, with the audit and `freed=`, comes from the later copy, and a shard from the earlier. `Mending` leaves each shard's own `retiredBefore`, and `checkOrigins` never compares a first answer's own time with `freed=`.

**Open.** No fix has been tried. The tester suggests that a mending owe a `forget` up to the ledger's `freed=` and `forgotten=` if any shard is behind them.
