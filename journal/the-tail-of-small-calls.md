# The tail of small calls

[The first week](a-week-in-small.md) left a p99 of 348 ms against a goal of 250, and a worker's metaspace that seemed to rise. We suspected full collections, discarded code at each cancel, and the analysts' one overloaded machine.
**The second week reached 274 ms, so the goal is still missed.**

## The first cause was none of those

Each call now prints its number and its time, so that it can be matched with the nodes' logs of pauses. In four minutes on one busy machine, with 24 analysts and two workers, only 10 of 38 slow calls
overlapped a pause of 60 ms. The rest took 200 to 330 ms, each alone, and **once in a run**, at any point of it. Both workers had loaded 62 of the 72 versions.

The market dealt to idle workers first, and under a large run each worker is idle now and then. So sooner or later an analyst's call went to the other worker, which loaded Jackson while the analyst waited.
With about 45 calls in a run, that alone is up to 2% of the calls, and more with more workers.

A run's only top-level call now goes where the run has been before, if that worker wants it. Fair shares give it a slot there at once. Loading every open run's program everywhere was rejected on paper: classes load
only as code runs, and every worker would hold every analyst's program.

| On one busy machine | Load | Versions that both workers loaded | Median | p99 |
| --- | --- | --- | --- | --- |
| Before | 25 to 65 | 62 of 72 | 47 ms | 268 ms |
| After | 80 to 100 | 7 of 54 | 74 ms | 195 ms |

Six of those seven were steals of a nested call, four of them within a second of the first load. We left them, since they are how a run spreads.

## Full collections

A worker made five while its first 250 MB of classes arrived, none of which could free a class. The first threshold is now 256 MB. `FullCollections` is the only place that forces one, and a census and a run that
is held up share its allowance. The census keeps its one part in 500. It also unloads classes, so by arithmetic a rarer census would mostly trade its collections for those of the threshold.

## Metaspace does not leak

After 244 versions, 16 of them cancelled, each worker had exactly 64 programs and 259.2 MB. After 160 more it had 64 and 259.0 MB. A version takes 4 MB, and a worker keeps 64 idle ones beside those of open runs,
so the figure wanders between 260 and 500 MB as analysts land on one worker or the other.

## The second week

Commit e5b28c76, for 30 minutes. There were five coordinators of 2 cores, two workers of 8 cores with heaps of 2 GB, four machines of 4 cores with 15 analysts each, and one of 2 cores for the large runs' client.
The least round trip was 2 ms. **We changed two things while it ran.** After ten minutes we stopped reading the heaps, which forces a collection, and after eleven and a half we added a separate hub of 4 cores.

| What | Result |
| --- | --- |
| Large runs | 69, each right and with one execution for each call. That is twice the first week's load. |
| Versions of jars | 1,382, and 63 more whose endless call was cancelled. Every answer was right, and no worker restarted. |
| Small calls | 59,707, with a median of 108 ms, **a p99 of 274 ms** and at most 751 ms |
| A new version's first call | Median 1.5 s, and p99 4.1 s |
| A worker's metaspace after a full collection, once it had filled | 297 to 462 MB with no trend, and 254 to 259 MB once the analysts had left |
| A worker's heap then, and its open files | 67 to 192 MB, and 150 to 272 |
| A coordinator's live heap | 50 to 112 MB in minutes 4 and 8, and 54 to 77 MB at the end |
| A coordinator's resident size | Two rose by about 100 MB, to 1.0 and 1.1 GB, between minutes 10 and 30. We did not find out why. The others rose by 50 MB or had no trend. |
| Saved results | 12.4 to 14.5 million from the fourth minute on |

| Part | Calls | p99 | Of 250 ms or more | Beside a server's pause | A worker's | A reading's | No pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Hubs inside the coordinators | 21,593 | 316 ms | 585 | 134 | 45 | 74 | 332 |
| A separate hub | 38,114 | 241 ms | 307 | 14 | 100 | 0 | 193 |

- **Coordinators of 2 cores are too small for this load.** The two that had a worker on their hub paused for up to 250 ms in young collections. The separate hub paused for 18 ms on average. One coordinator's host also withheld 19 to 24% of
  its time when we looked, and every call waits for several shards.
- **Slow calls beside no pause** come in stretches of minutes in which the median rises too, from about 100 ms to 150. We suspect that host, but did not record it throughout.
- **Workers' full collections** take 135 to 450 ms, about every two minutes on each, and put 0.3% of the calls over the goal. Only a collector that unloads classes concurrently would remove them. None was tried.
- **Cancels** were not told apart from the other slow calls beside no pause. With the separate hub, half of the minutes had a p99 under 190 ms, at two cancels a minute.
- **The analysts' machines** had a median load of 4.5 on 4 cores, so they were still full.

A whole run with a separate hub and larger coordinators is the next thing to try.

## The start of a short run

A trace of class loading showed the JVM checking certificates before it read its options. The class cache had been trained in a process that made its own credentials, so it held a class that names Bouncy Castle's types.
Those are in signed jars, which cannot be cached, and every process checked the signatures. The credentials are now made beforehand.

| On a quiet machine of 8 cores | Before | After |
| --- | --- | --- |
| `knotwork run --version` | 0.67, 0.69 s | 0.45, 0.47 s |
| An edited jar with 101 MB of unchanged libraries, to its exit | 1.78 s (1.40 to 1.91) | 1.67 s (1.51 to 1.80) |

The second row compares two builds that differ in more than this, and misses the goal of 1.5 s. What remains is serial: 0.2 s to start the JVM, 0.25 s for picocli, whose old class files cannot be cached, 0.3 s for credentials and the handshake,
0.45 s for the program's own start, and 0.3 s for its calls. Starting `main` while the link opens would hide the handshake, and is not built. The quick compiler alone halved the client's CPU but gained only 0.1 s, and would slow a `main` that computes.

On that machine, [parents of 8 MB](held-memory.md) took 5.7 s on a new cluster and 3.3 s next, which is 44% and 76% of a bound of 2.5 s. The parents' own time on the slots was 17 s and then 7. We changed nothing there.

## The tests fail without their fixes

| Taken out | What failed |
| --- | --- |
| The real system loader for the JDK's lookup | `UnloadingTest`, since its worker restarted |
| Admission by held memory | Three of `HogTest`'s four shapes of parents, with calls that ran again. `parents` still passed. |
| Stop checks | All four of `HogTest`'s cancelled calls, since their worker restarted |
| Holding back [deep chains](deep-chains.md) | Both endless shapes of `DeepChainsTest` |
