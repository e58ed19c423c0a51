# A client that has a contained failure never closes in an outage

**Found by** a tester (a model) at 6d27e7b0.

**How it showed.** The cluster went down just before `close`, which should give up after 12 seconds, and had not after 70. `run` and `call` end by the same code.

**Cause.** The list of contained failures is read from the cluster. A client's reads wait for as long as its session lasts, since they usually fetch an answer.

**Fix.** The list reads through `ChunkStore.forReports`, whose reads a client gives up once the shards have been silent for 12 seconds. It then prints the count and the keys.

**Cost.** Such a `close` takes 12 seconds for the list, and 12 for its goodbye.

**Test.** `OutageTest.aReadForAReportIsGivenUpAndOneForAnAnswerIsNot`.
