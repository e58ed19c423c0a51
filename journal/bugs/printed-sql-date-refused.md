# Printing a constant `java.sql.Date` had its readers refused

**Found by** a tester (a model) who was set on the fix of [6.3](6.3-client-static-summary.md), which caused it.

**How it showed.** `main` printed a static `java.sql.Date`, and every function that read it was refused.

**Cause.** Its fields were compared, and printing fills a cache among them.

**Fix.** The JDK's dates are compared by their time.

**Test.** A line of `statics.txt`, which `SharedStateTest` runs under `run` and as a client.
