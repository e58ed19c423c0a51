# Keeping layouts, and the rest of a client's start

**Problem.** A saved run of the Strata example took 5 s as a whole command, against a goal of 0.7. It now takes 2.7. **Every goal for [real models](real-models.md) is still missed.**

## The terms

These are milliseconds of CPU in one profile of a saved run, before and after, on four cores of a busy machine. The changes were not timed one by one.

| Term | Before | After | Change |
| --- | --- | --- | --- |
| Layouts and encoding | About 2,700 | About 800 | What a layout asks of class files is kept on the machine (`Findings`), and threads that ask together wait for one search. A large argument takes one walk less. |
| Opening and checking the cache's copies of the jars | 290 | 80 | A copy that has matched its SHA-256 is then checked by two CRCs of the same bytes (`ArchiveCheck`). |
| TLS and the socket's thread | 290 | 190 | A client optimizes AES and SHA-256 at once (`client.args`). |
| `main`'s own setting up | 540 | 450 | A class takes one read of the cache, where it took two and one of its jar. |
| The compilers | 5,600 | 4,000 | There is less to compile. |

The build's training run now also passes constants and large values, so 68 of our lambdas are linked at run time, where 149 were.

A finding about a library's class is kept under the digest of all the libraries, so it outlasts an edit. One that also looks at the class's callers is kept under the whole program.
The key has the JDK and our build too, and the search reads the bundle's own bytes, so a rebuild under a running client cannot leave a wrong entry.

## On 32 idle cores

The builds took turns on an AMD EPYC machine, with one coordinator and one worker. The earlier is f2129ad9. The later is 8b33f740 with the early upload below, so it has many other changes too.
Each figure is the seconds of a whole command. Cold and saved runs printed what the stream did, and warm ones what the other build did.

| Run | Before, run by run | After, run by run | Medians over the stream's | Goal |
| --- | --- | --- | --- | --- |
| Swaps as a parallel stream | 1.84, 1.68, 1.70 | 1.70, 1.78, 1.77 | | |
| On a new cluster, first with an empty cache | 16.7, 9.8, 9.8 | 9.8, 6.9, 6.6 | 3.9 | |
| On warm workers | 5.5, 5.0, 4.8 | 4.0, 4.1, 4.1 | 2.3 | 0.8 |
| Saved | 5.1, 4.9, 5.4 | 2.6, 2.7, 2.7 | 1.5 | 0.7 s |
| VaR with 50 scenarios, as a stream | 2.9, 2.9, 3.5 | 3.1, 2.8, 3.0 | | |
| A new program on standing workers | 7.2, 4.8, 5.4 | 7.8, 5.2, 5.5 | 1.9 | 1.3 |
| On warm workers | 3.2, 3.2, 3.3 | 3.5, [**stopped at 20**](bugs/var-gave-nothing.md), 3.6 | 1.2 | 0.8 |
| Saved | 2.7, 2.4, 2.5 | 2.2, 2.1, 2.3 | 0.74 | 0.3 |

The later build's first run found the jars in the cache, though nothing woven. **Warm VaR is a tenth slower**, and the cause is not known. CVA was not timed there. On four busy cores its saved run took 0.8 s, before and after.

## Workers on few cores

On up to four cores, `up` had made workers [wait 200 times longer to optimize](few-cores.md). An edited VaR then cost its worker 31 CPU-seconds, and 13 with the usual thresholds.
The whole command took 11.2 and 10.3 s, against 6.5 and 5.3 with those and the changes above. Workers now keep the usual ones. What that costs `stress` on two cores was not measured.

## The floor

A program that only prints reaches its `main` after 0.55 s on four busy cores. Of that, 0.16 s is the JVM's start, and the rest is mostly options and a TLS handshake in the interpreter.
Plain Java then needs about 0.7 s for swaps before its first valuation. So no new process can meet 0.7 s, and this design's floor is about 1.2 s.

An edited program's worker spends 4.3 of its 13 CPU-seconds optimizing the same libraries again. Only a loader that versions share would save that, and then they would share static state.

## Tried and dropped

| Option | Result |
| --- | --- |
| One or four carriers in the client, on 32 cores | Saved swaps took 2.5 to 3.0 s, as before, but 9 or 12 CPU-seconds in place of 28. I had expected the time to fall too. It would slow a `main` whose lambdas compute. |
| The quick compiler alone in the client | 2.4 to 2.5 s, and 8 CPU-seconds. It would slow such a `main` too. |
| Giving picocli's and ASM's classes a newer version, so that the JVM can cache them | `main` began 20 and 75 ms sooner, in two medians of eleven. That is too little for rewriting others' jars. |
| Uploading the jars while `main` sets up, at 20be7c0f | It was in the build that hung, and its own gain was not timed, so it was reverted. |
| Loading the program on workers meanwhile | Not built. Classes and identities are 0.25 of those 13 CPU-seconds. |
