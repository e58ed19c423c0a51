# 3.5: loans and forks assumed one thread, and read the defaults late

Found by independent testers, which were models, at ca269c89 (`programs/maps-on-two-threads`, `fork-beside-other-thread`, `fork-then-new-default`, `clients/run-thread-fork-output`).

**How it showed.** A list came out reversed when two threads of `main` ran maps, a fork saw a later write or locale, and a fork's output came late or not at all.

**Cause.** Marks are one bit, so one thread's map took off those that another's relied on. And only a fork's own parent thread knew to wait for it.

**Fix.** `main` runs a fork's lambda where it is made ([3.1](3.1-effects-on-trial.md)), so nobody has anything to wait for. Only one thread of `main` has marks on at a time, and the others' maps run in order meanwhile.
Counting each object's loans would need a table or more header bits.

**Tests.** `RunningAheadTest`, kind `threads`.

**Cost.** Maps on a second thread of `main` are parallel only through looking ahead.
