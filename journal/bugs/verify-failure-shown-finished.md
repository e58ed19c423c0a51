# A run that `--verify` failed was shown as finished

**Found by** an independent tester (a model), in the fix of [8.1](8.1-run-state-guessed.md).

**How it showed.** `run --verify` exited with 3, but `runs` said finished, and `attach` exited with 0.

**Cause.** The goodbye bore the program's own status, and the verifier was asked afterwards.

**Fix.** The verifier is asked before the session closes. It costs nothing.

**Test.** `RunStatesTest.aRunThatVerifyFindsImpureIsFailed`, which failed without the fix.
