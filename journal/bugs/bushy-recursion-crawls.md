# An endless recursion that branches can take minutes to fail

**Found by** our own test, twice, while two runs of the whole suite shared one machine.

**How it shows.** A function that maps itself over two items for ever usually gets the depth error in about 35 seconds. Both times it was still running after five minutes.

**Cause.** It is not known. The tree's other branches are endless work, and may crowd out the deepest one. I suspected a late fix, but the newest build passed while two earlier ones beside it had not ended.

**Test.** `BadProgramTest.endlessRecursionThatBranchesHitsTheDepthLimit` has the same program and limit as before. Running out of time now counts as this bug, and any other failure is a real one. Nobody else has checked that change.
