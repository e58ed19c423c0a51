# Starting a child process

A suspect call waits while its worker [starts a child](bad-programs.md#when-to-start-a-child), and that counts against P4's 10 seconds.

The times below run from the worker's log line "Trying" to the first line of the call's body. There was one coordinator, and a one-slot worker
pinned to one core of a 32-core VM, which other work held at a load of 5 to 70. Old and new alternated, with a new worker each time. The same
build varied by up to a half, so trust the large ratios only.

## Where the time went

With the cache of loaded classes, a small program's child took 0.8 s, and 0.74 s of CPU. So it hardly waits: there was no sleep or round trip worth removing.

| Thread | With the cache | Without |
| --- | --- | --- |
| C2 and C1 | 360 ms | 670 ms |
| Main: the JVM's boot, picocli, logging, credentials, Netty | 240 ms | 350 ms |
| The link's: dialling, TLS, first messages | 80 ms | 170 ms |
| The slot's: loading, analysing and weaving the program | 50 ms | 155 ms |

By the log of loaded classes, with the compilers' time spread among them, the shares were these: boot 13%, opening jars 13%, picocli 19%, logging, credentials and Netty 14%, the worker's own parts 10%,
dialling and TLS 16%, and the program 14%.

A function that reaches Jackson took 3.3 s or more. In a flight recording, 55% of the samples were in the analysis that gives the function its identity, which the parent had just made for the call's key.

Only a checkout had the cache. A worker from the archive had none, and nor have the nodes of `bin/faults`, where the slow starts were seen.

## Kept

- **Ten times the compilers' thresholds.** Half of the CPU went to compiling zip, class-file and curve code that never runs again. The ciphers and SHA-256 keep
  low thresholds: without that, 100 MB of results took 3.0 s, against 1.6 to 2.0 s before.
- **A main class without picocli.** Its classes are too old a version for the cache, so 175 were loaded and verified at every start. The child is still a `WorkerCommand`. A first draft
  was not, and Ctrl-C would have ended it with a status that counts as a call's guilt.
- **The parent sends its findings**: each analysed function's identity, its use of scratch state, and whether its libraries are guarded. Refusals and other functions are analysed in the child as before.
- **`bin/cache-classes`** is in the archive, as a step of installing. It took 10 s on one core.

| Median seconds, and range | Runs | Before (22930b0) | After (22ce1c0) | CPU before, after |
| --- | --- | --- | --- | --- |
| Small program | 5 | 1.00 (0.96-1.12) | 0.54 (0.53-0.61) | 0.90, 0.49 |
| The same, no cache | 5 | 1.85 (1.81-1.99) | 1.16 (1.02-1.22) | 1.66, 1.00 |
| Small program, the worker's slot busy | 5 | 1.59 (1.29-1.71) | 1.07 (0.98-1.20) | 0.99, 0.56 |
| The same, no cache | 5 | 2.90 (1.93-3.48) | 1.81 (1.70-2.16) | 1.76, 0.97 |
| Small program, three idle cores | 3 | 0.57 (0.54-0.61) | 0.52 (0.50-0.58) | 1.12, 0.64 |
| A function that uses Jackson | 3 | 3.42 (3.26-3.63) | 0.69 (0.69-0.72) | 3.27, 0.61 |
| The same, no cache | 3 | 3.98 (3.57-4.51) | 1.20 (1.01-1.38) | 3.62, 1.06 |
| The same with the cache, the worker's slot busy | 3 | 6.04 (5.19-6.21) | 1.64 (1.39-1.66) | 3.97, 0.87 |
| Jackson and a `map` in one method | 3 | 4.33 (4.27-5.41) | 2.50 (2.48-3.06) | 4.10, 2.38 |

The old child had a worker's flags, so it stands for a new worker in this comparison of one call's phases, over four runs:

| Seconds | Before | After |
| --- | --- | --- |
| A numeric loop | 0.14-0.34 | 0.13-0.22 |
| Maps and streams | 0.58-1.80 | 0.61-1.91 |
| 100,000 nested calls | 2.7-3.0 | 2.7-3.2 |
| 100 MB of results | 1.7-2.0 | 1.2-1.7 |

## On saturated cores

These are all the runs of `hard-cases holder`, with random seeds. They had 4 cores where the case asks for 6, and came before 618f7f7, which makes suspects rarer. Eight workers started a child at once in the run whose logs were read.

| Build | Longest reassignment | P4 |
| --- | --- | --- |
| Before (0c3ddbd) | 18.2 s, 28.3 s | Broken twice |
| After (22ce1c0) | 11.3 s, 11.8 s | Broken twice |
| After, with a cache given to every node by `KNOTWORK_JAVA_OPTS` | 8.2 s, 9.4 s | Held twice |

A child there gets about a tenth of a core, so a quicker start alone leaves no margin.

## Dropped

| Option | Why not |
| --- | --- |
| A spare child, started beforehand | It would hide all but the program's share. But every worker would pay 150 MB and a second start, and every hub twice the links, for a rare event. |
| The child's link carried by its parent | It would save Netty and TLS, an estimated third. It needs a second `Loop`, and a relay with its own flow control in the process that the child is there to protect. |
| C1 only | A long call would never be optimized. |
| The thresholds of `few-cores.args` | They leave C1's share: 0.58-0.72 s against 0.51-0.57 s. |
| Thresholds times 30, or no compiler | Times 30 gained nothing. With no compiler the start took 1.8-1.9 s, most of it on the link's thread. |
| Not relocating the cache, and no huge pages | We expected tens of milliseconds from each. Both were lost in the noise. |
| A cache in the archive | It fits one build of one JDK. |
| Writing the cache at a worker's first start | `lib` is read-only under systemd, and every fresh container would spend 10 s to save 0.6 s. |

## What is left

- Weaving a method that has both a `map` and calls into a large library follows that library again, as in the row for Jackson and a `map`. The parent could keep and send its woven classes.
- A parent has no findings for a client's lambda that it has never run, or for callees that it has not called.
- A worker that has never seen the program makes the analysis itself, before any of the times above begin.
