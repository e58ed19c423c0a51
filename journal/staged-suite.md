# Running the suite in stages

**Problem.** CI refused four submissions in a row, each for one test that fails now and then. The last run took 31 minutes, 25 of them in `verify/tests`.
Maven ran eight modules at once with eight forks each, so tests that judge deadlines of a few seconds ran beside dozens of cold JVMs. A failed module hid those that depend on it, and a command that timed out was killed before anybody had looked at it.

## Where the time went

Most of it was loading and compiling the same code in thousands of short processes. These are single runs of two cluster classes side by side, on seven cores.

| Flags of the nodes and commands | Wall | CPU |
| --- | --- | --- |
| As the suite had them | 51 s | 247 s |
| With the class caches that an installation has | 34 s | 160 s |
| Also `few-cores.args`, which optimizes only the hottest code | 35 s | 116 s |
| Also no profiles in quickly compiled code | 34 s | 112 s |

The last step was not worth a further difference from what ships. The old suite used a class cache only on small machines, and never for the patched JDK, on which the workers run.

## The design

| Option | Verdict |
| --- | --- |
| Surefire with tags, and a wrapper around `java` that takes a lane | Not built. It would fork a JVM for every class in every stage, and cannot start the longest first. |
| A small runner around JUnit's console launcher | Built, in edaacc67, and removed. A test is a client, whose static state is compared with its workers'. The launcher is a service on the class path, so its `Ansi.tty` was compared, and calls were refused. |
| The same runner with a launcher of 50 lines | Chosen |
| Eight lanes of four cores for the timed classes | Built, in edaacc67. Classes with eight or more nodes now ask for eight cores from a pool. |

`HangReport` met the same refusal with a static list of open clusters, so it finds the logs from the processes' standard output. That a lambda is compared with the static state of unrelated services is a needless error which a user could meet too.

Copying the jars into one folder for the class cache failed as well: a client takes every jar beside Knotwork's own for part of the installation, and does not send it. They are links now.

Pinning would have changed the default shards and slots. The test's JVM is told the whole machine's count of cores, so they stay.

[An independent check](checking-the-stages.md) found that the shared classes now seldom meet optimized code. Four for which that matters were moved to the timed stage, as were four that wait with a limit of ten seconds.
The six that it names for counting marks are still shared.

## Results

At 6f3943aa, in a fresh clone on 32 idle cores: 90 s to build and lint, 451 s shared, 188 s timed and 91 s alone, which is 820 s for 2,277 tests.
The build keeps only four cores busy, and the shared stage ends with a tail of 40 s. Linting a copy beside the tests would save about a minute.

## The run that failed

The first whole run, at 9d7145fe, took 1,211 s, and `SmallWorkerTest` and `ManyWorkersTest` failed because workers were taken for lost.
The virtual machine had been suspended four times in that run, once for 110 seconds: `vmstat` has the gaps, and the kernel logged a restore from a snapshot. Both losses came within seconds of that longest gap.
No test of an exact count can outlast that, so nothing in them was changed. The runner now says when the wall clock has jumped against the monotonic one.

I also took that run's 300 seconds for `StressTest` as a lack of cores. It was [a real bug](bugs/stress-ran-serially.md).
