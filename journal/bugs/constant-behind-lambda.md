# An object that a static lambda had captured arrived as a copy

**Found by** a tester (a model) who was set on the fix of [5.4](5.4-constants.md). Commit ca269c89 has it too.

**How it showed.** A function compared its argument with `HOUSE.get()`, and gave 25.0 for 0.0 with no error.

**Cause.** The search for constants did not go into an object that cannot itself be passed, such as the program's lambda.

**Fix.** It goes into what a lambda has captured. The tester suspects that other holders which cannot be passed hide constants too, and that was not tried.

**Test.** A line of `statics.txt`, which `SharedStateTest` runs under `run` and as a client.
