# A `forget` under a hold frees an open run's first answers

**Found by** a tester, which was a model.

**How it showed.** A backup has an open submitted run that has got the price 100. After the restore, `forget --first-answers` is given under the hold, with an age of over half the run's, which should spare it. The run ends with 200. It showed in 2 of 2 runs, and not with the same `forget` after `accept-loss`.

**Cause.** The held branch of `ForgetCommand.call` used `now - age`, and not `cut(now, status.runs())`.

**Fix.** Both branches use `cut`. The backup's open runs are in `status` under the hold, with the times at which they began.

**Test.** `LostPastTest.aRepeatedForgetSparesTheFirstAnswersOfTheBackupsOpenRuns`.
