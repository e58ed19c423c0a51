# `--detach` promised to finish calls that it withdrew

**Found by** an independent tester (a model).

**How it showed.** `main` had a plain loop of 40 calls, and got Ctrl-C under `--detach` during the first. The command said that accepted calls go on, and `runs` then showed 40 of 40 as finished. But 39 had been withdrawn, and the next run executed them.

**Cause.** Those 39 had begun early. The program never reached them, and such work [must be withdrawn](3.6-unreached-work.md), since it may be work that plain Java would never do. So the behaviour is right, and the words were wrong.

**What was done.** The command's message and the manual now say so. There is no test of the words.

**Left.** `runs` counted a withdrawn call as finished, until [a later fix](withdrawn-counted-as-finished.md).

**Seen again** as bug 9.7, with a loop of 600 calls of 100 ms on three slots. After a signal at 8 seconds, `runs` shows the run as abandoned, with 211 of 211 finished and 223 executions. It used to show 600 of 600.
`RunStatesTest.aDetachedRunExecutesEveryCallThatItCounts` checks on a cluster that each counted call has run, for a loop and for a `map`. With withdrawn calls counted again, its loop fails: the count of accepted calls never falls.
