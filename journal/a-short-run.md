# Where a short run's time goes

**Problem.** A saved run of the Strata model had gone from 0.8 s to 3.2 s over three releases, and a saved run of a small model took 1.2 s against a goal of 0.7. **Every goal is still missed, and these changes may have brought a hang.**

## The terms

These are from profiles and time stamps on four cores of a busy machine, so only the proportions count. No term is over a fifth of the whole.

| Milliseconds | A saved CVA | Saved swaps | Change |
| --- | --- | --- | --- |
| The JVM, and reading the options | 300 | 300 | Only the commands up to the named one are read. |
| Credentials, Netty and the TLS handshake | 280 | 260 | Three threads set these up while the options are read (`Preparation`). |
| Weaving the program's own classes, and again for looking ahead | 140 | 90 | They are kept on the machine, as the libraries' were (`WovenClasses`). |
| `main`'s own work | | 600 | None |
| Finding the static fields that a function reads | 60 | | It begins while the link is made, and its answer is kept (`Catalog.kept`). |
| Working out layouts, and encoding | 20 | 1,000 | Class files come straight from the loader. As resources, each cost a URL, a checksum and a walk of the stack. |
| Digests of static state | | 140 | Arrays are copied in bulk. Strata's calendars went through a stream one number at a time, which was also a tenth of a cold worker's samples. |
| Publishing | 40 | 30 | None |
| Looking ahead for the first time | 80 | | None |
| Sending, answers and the JVM's exit | | 750 | None |

What is kept is under the JDK, our own jars and every jar and folder of the program, so any edit works it out again.

A `Cluster` client also searches inside libraries. One call of a small function on Strata took 6.3 s, and 2.0 and 2.1 s in the next two processes. The first figure includes the worker's loading the program.

## On 32 idle cores

A build with these changes and those of [pools-in-main](pools-in-main.md) took turns with the same build without them, on an AMD EPYC machine with one coordinator and one worker of 32 slots.
Each figure is the seconds of a whole command. The changes were not timed one by one. Every warm or saved run that ended printed what the parallel stream did.

| Run | Without, run by run | With, run by run | A parallel stream |
| --- | --- | --- | --- |
| Swaps, cold | 13.6, 10.6, 10.7 | 10.4, **stopped at 30**, 11.7 | 1.5 to 2.1 |
| Swaps, warm | 5.6, 5.3, 6.0 | 5.2, 13.3, 5.8 | |
| Swaps, saved, twice | 5.4, 6.3; 5.1, 5.0; 6.0, 5.6 | 4.8, **stopped at 30**; 6.8, 5.6; 5.2, 5.1 | |
| CVA, a new program | 11.6, 7.1, 8.7 | 7.8, 8.7, 7.6 | 2.2 to 2.6 |
| CVA, warm | 5.8, 5.0, 5.4 | 4.6, 5.3, 5.3 | |
| CVA, saved | 1.58, 1.38, 1.45 | 1.11, 1.21, 1.18 | |
| VaR, a new program | 7.9, 5.7, 6.0 | 7.1, 7.4, 7.3 | 3.1 to 3.8 |
| VaR, warm | 4.0, 3.5, 4.2 | 5.0, 6.8, 5.4 | |
| VaR, saved | 3.0, 2.5, 3.0 | 3.4, 4.9, 3.4 | |
| 20,000 calls from a parallel stream in `main` | 2.8, 2.5, 2.9 | 1.6, 1.9, 1.8 | |
| The same from a sequential one | 2.1, 1.9, 2.0 | 1.6, 2.3, 1.9 | |

The second round with the changes waited longest for the host's CPUs, and its warm run of swaps followed a cold one that had been stopped.

A saved CVA gains a fifth, and a parallel stream is as quick as a sequential one. Swaps gains nothing beyond the noise, so the regression of its saved run is **not mended**. **VaR is slower in every warm and saved run**, and the cause is not known.

**Two of twelve runs of swaps printed nothing in 30 s,** against none of twelve without the changes. There is no dump of either, and none hung on four cores. These are guesses:

- Virtual threads that work out layouts now read class files through the same open jar as class loading, which pins its carrier. If all carriers wait for that jar's monitor while its next owner has none, nothing moves.
- Strata's initializers can [deadlock](initializer-deadlocks.md), and the helpers now come to them at other times. That should end in an error, though, and not in silence.

A saved run of swaps is also slower on 32 cores than the 3.1 to 3.5 s of the best runs on four. Its helpers all work out the same layouts and constants at once, so letting the first item go alone is the next thing to try.

## Tried and dropped

More than half of the client's CPU is the optimizing compiler's, for code that runs once. These are saved runs of swaps, two of each.

| Option | CPU-seconds |
| --- | --- |
| The defaults | 12.1, 13.4 |
| The quick compiler alone | 6.3, 6.2 |
| Thresholds for optimizing that are 10 to 20 times as high | 13.2, 10.1 |
| Never optimize class parsing and our analyses | 10.7, 12.8 |
| One optimizer thread, and no profiling while it has a queue | 9.4, 13.1 |

Only the second helps, and it would slow a `main` that computes. The wall times of these runs differed by a factor of two with the machine's load, and say nothing.

## Not built

- **Publishing and loading on workers while `main` sets up.** Publishing early opens a run for a program that may make no call, and loading needs a new message through the control leader and the hubs. For a saved run it is worth 40 ms.
- **Keeping layouts.** They are about a sixth of a saved Strata client's samples, in four analyses whose results hold reflected fields.
- **Keys that cover only the classes consulted.** A search through libraries asks for the subtypes of each type, so it consults the header of every class.
- **A result that depends only on the resources that were looked for.** A stamp lists about 120 entries, after which it stands for all, and a library also reads its jars without asking its loader. Leaving out only the contents of `META-INF/maven` needs another digest in each jar's index, whose format is stored.

A goal of 0.7 s for a model that takes 0.6 s to set itself up needs a client that stays running.
