# A child process only executes

This replaces the choices about children and restarts in [bad programs](bad-programs.md) and [starting children](starting-children.md).

## The problem

Two fault tests [kept breaking P4](fault-runs.md#known-misses), and tuning thresholds had stopped helping. Both pointed at the child process, which was a whole second worker.

- It had its own link, and had heard no alarm, so in a spreading partition it sat out silences that its parent already knew about: up to 14.3 s.
- It was started when it was needed, which took 4.5 to 6.4 s on full cores. A sound call beside one that halts its JVM waited for two such starts and more: 16.1 s.

## Who makes a child's nested calls

| Option | Verdict |
| --- | --- |
| The child keeps its scheduler, and the worker poses as its hub | The child merges requests by key, so the worker cannot tell whose they are. A cycle through the second caller would never be found. Not built. |
| **Each nested call becomes a request of the worker's own attempt** | Chosen. Claims, stealing, cycles and cancelling need no special case, and the scheduler lost every test for being in a child. |

It has a gain that we had not looked for. The callees of an isolated parent now run in the worker's JVM unless they are over the limit themselves. And the worker keeps a parent's requests
when its child dies, so the parent learns of a callee's crash without running. That removed the code that held calls back in a new child.

## No wait for a start

One crashing call ends two children within moments: the shared one, which finds the few candidates, and the solo one, which finds the culprit. The sound calls then need a third.

| Option | Verdict |
| --- | --- |
| Run sound calls in the worker until a child is ready | The crashing call is among them, and would take every worker in turn. |
| Start spares at the first loss | With three workers, the first loss is when they are needed. |
| Three spares | 65 MB more on every worker |
| **Two spares, and once the culprit is known, the other functions' calls go back to the worker** | Chosen. If a second function crashes too, it costs one more restart. |
| Blame the only call on a slot of the shared child at once | It saves a child, but a thread left by another call could be the cause. |

We had rejected spares before, at 150 MB and a second link each. Without a link and with a small first heap, one takes 61 to 68 MB and about a second of CPU. They start 2 s after a run has first executed a call there, so short runs pay nothing,
and a loss in those first seconds still waits for a start. A spare has not loaded the program. A restarted worker joins only once it has a spare.

## The supervisor

A worker used to run its own command line again from a signal handler, with offsets into a glibc structure. Its one merit was a constant process id, which fault scripts signal.

| Option | Verdict |
| --- | --- |
| A watcher beside the JVM | Only a parent can tell a crash from `SIGKILL`, and the foreground command would end at the first crash. |
| A supervisor in Java | A second JVM for every worker |
| List the supervisor in `cluster.json` | Measurements of memory and CPU would miss the JVM. |
| **A shell loop as the parent, with the JVM's id in `cluster.json`** | Chosen. A replacement JVM updates the file, about a second after it starts. |

A script that starts `knotwork worker` itself has only the supervisor's id. So a second shell looks at the supervisor ten times a second, and repeats a `SIGSTOP` or `SIGKILL` on the JVM.

## What it cost

We expected to remove several hundred lines, and were wrong: the product grew by about 700. A child with its own link had nested calls, content and figures for nothing, and each now needs a message.
What shrank is the number of places that know about children. `FailureTimes` now holds the times of failure detection and checks their order, and a worker that joins a hub after a loss is told of it.

## Results

Each is one run on an otherwise idle machine of 8 cores, with the checks unchanged. The figure is the slowest short call, from acceptance to answer.
The builds are bd8772dd (first), cf1c95dc (second) and 566b2a45 (third). In the first, other changes made some of the harness's own calls fail, so its runs give times but no verdict.

| Run | 0.1.0 | First | Second | Third |
| --- | --- | --- | --- | --- |
| `partitions` | 11.1 to 14.3 s | 7.6 s | 8.6 s, held | |
| `bin/faults`, with `halting-call` | 16.1 s | 5.7 s, and 6.7 s with three such calls | 5.2 s. Three deep trees were refused for reading a file. | |
| `hard-cases hubs` | 6.5 s | 5.8 s | 5.9 s, held | |
| `hard-cases lost`, slowest restart | | 6.0 s | 6.8 s, held | |
| `hard-cases holder` | 6.2 s | 7.0 s | **11.2 s, broken** | 5.6 s, held |
| `hard-cases spread`, which asks for 14 cores | 7.3 s, on 14 | 7.2 s | **12.3 s for one call of 47,957, broken** | |

In the broken `holder` run, nothing started for six seconds just after five workers had been restarted on six cores. We infer that they had taken calls and were still loading the program, while their ten spares started.
A child that had just been taken was also slow, at 6.5 and 7.1 s, beside the start of its replacement. So spares now wait for a run's first execution, and a taken one is replaced 5 s later. The third build's children took 1.4 and 2.0 s,
though it had other changes too. A new worker still takes calls before it has loaded their program.

The slow call in `spread` met no child. It ran on two workers that were cut off in turn, and started for the third time 8.6 s after the second, once the series had ended in elections. Nothing bounds a series yet.
