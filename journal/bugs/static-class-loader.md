# A function that read a static `ClassLoader` was refused

**Found by** a tester (a model) who was set on the fix of [6.3](6.3-client-static-summary.md), which caused it.

**How it showed.** The call was refused, and once a worker stood still for 30 seconds.

**Cause.** The comparison walked Knotwork's own loader, and all that it leads to.

**Fix.** The program's loader stands for itself in every process.

**Test.** A line of `statics.txt`, which `SharedStateTest` runs under `run` and as a client.
