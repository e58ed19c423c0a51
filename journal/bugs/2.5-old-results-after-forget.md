# 2.5 (C6): caches and open runs gave a result that `forget` or `drop` had discarded

Found in our own journal and manual, which admitted it. It shared a row with [equal arguments](2.5-equal-but-not-shared.md), but has another cause.

**How it showed.** A run drew a random number through a function, and stayed open. After `forget` or `drop`, a new run drew another, and the open one still got the first. After a `forget` that was killed before its census, new runs got the old number as well.

**Causes.** There were three.

1. `run` keeps the answers that `main` has had, and nothing ever emptied that cache.
2. Hubs and workers emptied theirs only as a side effect of the census, which may fail or never begin. A child process never did.
3. `run` kept the salts of its first call, on purpose, so that its answers would agree with each other.

**Fix.** A shard's leader tells the hubs whenever it applies an entry that retires more. The message follows every old value on the same links, down to workers, child processes and clients, and each drops its results. A new link or a new leader counts as such a message, so nobody has to remember what it has missed.
`run` now renews its salts by the same one-second lease as `Cluster`. The lease's reply also proves that the client has read all earlier messages, so a client that was frozen cannot answer from its cache first. `forget` waits for the lease to lapse, as `drop` did.

**What the fix missed.** A tester who was set on it found `map-ignores-drop`: a `Cluster.map` also kept its first salts, and may last a night. It now renews them before each item that follows any of the program's own code.
It does not when it only hands over results, so an outage cannot fail calls that were accepted. `ProgramCodeTest.aMapThatIsUnderWayHonoursADrop` failed before.

**What the fix broke.** The same tester found `python-hangs-in-outage`. Asking for the salts was what had failed a new request of `call --stream` in an outage, and the lease had become as patient as its stream. `call` now has an impatient one.
`TruthfulToolsTest.aStreamThatHasBegunIsToldThatTheClusterIsLost` timed out before.

**Rejected.** Letting `main`'s cached answers expire after a second would have made a loop over a thousand curves spend all its time asking again.
Failing an open run after a `drop` would have ended a night's work. It now sees the change as a plain program sees a file that changes under it.

**A wrong guess.** The test of the failed census passed at first without the fix. The census had only waited ten seconds for the lost client, and then succeeded. The test now kills `forget` while it waits, and gives the lost client a call that never ends, since a slow machine missed those ten seconds.

**Test.** `DiscardedResultsTest`. All three of its cases failed before.

**Cost.** `main` makes one more round trip in each second in which it makes calls, and in an outage a repeated call waits too. `forget` takes 3 seconds longer. Workers' caches of results are cold after a shard changes its leader.

**Limit.** While the command is still running, a caller may get either result.
