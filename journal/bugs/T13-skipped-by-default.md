# T13: checks that only `--full` runs

Found by a reading of the tests at ca269c89.

**They were run, and passed.** All four of `LostWorkerTest`'s faults with 50,000 callers, its long call, and `BadProgramTest`'s three ways to exhaust every heap passed once each. So did 2,000 seeds of `chaos` and 500 each of `calm` and `stripes`, before the fixes for lost work and for locks.

**What entered the default run.** It plays 300 seeds of `chaos` in place of 60, 60 of `calm` in place of 20, and 30 of `stripes` in place of 15. That adds about a minute on a loaded machine, and load cannot change a seed's result. All 3,000 would take 11 minutes.

**What did not.** `LostWorkerTest` requires exactly two starts of a call, and a stall of 4 seconds in any worker rightly causes a third. Two more faults would double that chance. The calls that exhaust heaps depend on when the collector runs.
`FullDiskTest` still needs the right to mount. Four cores or fewer still leave out what is tagged `heavy`, and say so.
