# A call failed for good on a callee's old answer about a file

**Found by** an independent tester (a model) at d3a3e587. Our [fix of 4.7](4.7-corrected-calls.md) caused it.

**How it showed.** `report` threw `FileNotFoundException` unless its callee saw a file. After one call that came too early, it threw in every later run, although the file was there.

**Cause.** A worker uses a saved result whatever it assumed about files, and passes the assumptions up for the client to check. A failure was sent without them, since it is not saved, so the client had nothing to correct.

**Fix.** A failure has its assumptions as a result does, through every parent that inherits it.

**Test.** `FileInputsTest.aFailureFollowsTheFileThatItsCalleeAskedAbout` printed "missing missing".

**Cost.** A call that failed on a wrong assumption is made once more.
