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
