# From exec to exit

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

**Problem.** A saved run of the Strata example took 2.7 s against a goal of 0.7, and `Cluster.local()` took 5.3 s against a goal of 3.
The second goal is now met. **Every goal for [real models](real-models.md) is still missed**, and nothing was done for `stress` from cold.

## A local cluster

These are milliseconds from the call, by the JVMs' logs of loaded classes, on four cores.

| Until | What happens | Change |
| --- | --- | --- |
| 230 | The jars are unpacked. | None |
| 1,090 | The host starts, and makes credentials. | None |
| 2,200 | The coordinator starts, with no cache of classes. | It sets up TLS on other cores. |
| 4,200 | **Its members wait.** | They wait no longer. |
| 4,800 | They elect themselves, and the host reads its first status. | The host prepares that reader beforehand. |
| 5,450 | The client connects. | It connects as soon as the coordinator listens. |

We had blamed the missing cache of classes. But a new coordinator that is a cluster by itself waits 2 s, in case a larger cluster counts its address as a member.
No such cluster can complete a handshake with credentials that have just been made, so the launcher now says when they have. Every other start still waits.

## A saved run

This is the VaR model before the changes, on the same cores. Logging lengthens the second row.

| Until | What happens | Change |
| --- | --- | --- |
| 60 | The launcher's script | None |
| 290 | The JVM loads about 10,000 cached classes. | None |
| 440 | The options are read. | Codecs and buffers are set up meanwhile, as TLS was. |
| 700 | The link is made, and the jar is read. | The same |
| 1,060 | `main` sets itself up. | The jars are uploaded meanwhile. [The hang](bugs/var-gave-nothing.md) for which that was reverted lay elsewhere. |
| About 1,730 | Layouts, digests, looking ahead, and 100 calls | Constants are looked up without writing to a shared buffer. |
| 1,890 | The summary is read and printed, and the JVM ends. | Its reader is prepared while `main` runs. |

In the swaps example all of a map's helpers also worked out the same layouts and digests at once. The first to encode a function's call now goes alone, for a second at most (`FirstUses`).

## What each gained

The first three rows are from 32 idle cores of an AMD EPYC machine, where the builds before 4cd03771 and at f3d72bb8 took turns, apart from unrelated commits. Each figure is seconds. Both builds printed the same totals.

| Change | Run | Before | After |
| --- | --- | --- | --- |
| The first table's | `Cluster.local()` | 5.22, 4.81, 5.02 | 2.43, 2.43, 2.52 |
| | `up` with one coordinator | 4.05, 4.05, 4.17 | 2.41, 2.57, 2.45 |
| The second table's, not timed one by one | Swaps, cold, first with an empty cache | 11.9, 6.7, 7.0 | 9.8, 6.4, 6.4 |
| | Warm | 4.04, 3.89, 3.86 | 3.58, 3.75, 3.84 |
| | Saved, six runs | 2.77 (2.63-2.83) | 2.66 (2.56-2.90), within the noise |
| Huge pages in the client, on the later build | Saved | 2.66 (2.56-2.90) | 2.37, 2.53, 2.32 |
| `FirstUses`, on four cores of a busy machine | Saved, medians of five | 2.33 | 2.19 |
| | The same with 32 carriers, medians of four | 2.70 | 2.29 |

The parallel stream takes 1.7 s on the 32 cores.

## Tried and dropped

| Option | Result |
| --- | --- |
| A young generation of 48 MB, so that fewer pages are new | Saved swaps took 2.59 to 2.73 s, as before. |
| Thresholds for the quick compiler a fifth as high, or less | 2.59 to 3.16 s |
| A cache of only the classes that `run` loads | An empty program took 0.55 s in place of 0.65, on four cores. Each build would need a third training run and 60 MB more. |

## Not built

- **Defining the last run's classes on other cores.** Loading is about 240 ms of a saved run of swaps. But a program may define one of those classes itself, or list the packages that are loaded, and would then differ from plain Java.
- **Loading the program on workers while `main` sets up.** Loading and initializing took a worker 0.4 s, and only the loading may come early. It also needs a new message, and `main` may yet change the environment that names the bundle.
- **The repeated searches in [the list of what is left](left-from-the-second-redesigns.md).** None stood out in these profiles, whose layouts were kept.

Any change to a caller's environment, even one variable that nothing reads, gives the workers a new copy of the program, whose code is cold.
