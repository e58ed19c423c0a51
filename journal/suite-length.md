# Why the suite takes as long as it does

**Problem.** `.ci/run` took 25 minutes at c6f78b27, and the goal is 15.

**Where the time goes.** At 118de7a2 it took 1,857 s: about 265 for the build, the linter and the class caches, 1,213 for the shared stage, 288 for the timed one and 91 for the fault run. The host took up to 37% of the CPU in the first minutes, and one failing test waited out five minutes at the stage's end.
The shared stage's 158 cluster classes lasted 11,948 s in all and its 233 others 3,561, on 16 lanes. The cores were three quarters busy, so the stage is bound by CPU and not by waiting.

Three typical classes, sampled by thread on a busy host:

| Processes | CPU, s | Most of it |
| --- | --- | --- |
| 9 plain `java` clients | 111 | The compilers, 64. They had none of the stage's flags. |
| 3 workers | 108 | Slots 45, the pulse 29 |
| 3 coordinators | 96 | The pulse 25, the hub 15 |
| 13 of `knotwork run` | 76 | Analysis 23, the compilers 22 |
| Writing the class caches, once for a suite | 380 | Collectors' threads, 133, which probably spin when the host takes their cores |

**Done.** The shared stage's JVMs, plain clients too, get two collector threads, two compilers, a small first heap and no huge pages (`crowded.args`). Classes start longest first, by measured times. Twelve classes that tested deleted behaviour are gone, and about as many new ones came. No change was timed alone, since the host's share varied from 0 to 48% within the hour.

**Wrong steps.**

- A run of the whole suite at `nice 19`, to get a baseline beside other work, slowed that work badly and was stopped unfinished. `MovedProcessTest` cannot pass under it, since it lowers its own priority to 19.
- The clients' flags were first read in a static field of `Command`. Test functions set off that initializer on workers, where the property is refused, and five classes failed.

**Not done.** Classes still start a cluster each. A cluster's start is a few CPU-seconds of a class's hundred, so sharing would gain little. Most goes to starting a client for each small program, and tables of programs in one run, as `OutsideTest` has, are the way to cut that. The next largest are the 288 s of the timed stage, which leaves most cores idle, and the build, in which two minutes use a few cores.
