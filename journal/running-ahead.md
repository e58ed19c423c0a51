# Running ahead

**Problem.** `for (p : positions) total += value(p, s)` waited for each call in turn. That was 8 to 44 times slower than `map`, and a top-down grid with two plain calls
was wholly serial. The body has to keep Java's order, so all that can be done is to start its later calls early. A call is found again only by its key, so a wrong
forecast wastes work and changes no answer, provided that making the forecast changes nothing.

## The choice

Only the last design was built. The others were set aside by argument, and have no figures.

| Design | Verdict |
| --- | --- |
| Weave a slice of each method that only computes arguments | It would run at full speed. But a stream's loop is in the JDK and a helper's is in its caller, so slices would have to cross methods and be guessed before the run. Every new jar would pay for that at its start. |
| Run the function again from its start, with results marked as tainted | A `double` cannot carry a mark in real code, so every method that a result reaches needs a woven twin, the JDK's too. `main` cannot be run again at all. |
| Run a real copy on made-up results, under the write barrier | A branch on a made-up result starts calls that Java would not make. The first `iterator.next()` is also a write, at which the barrier stops it. |
| Read the waiting thread's frames, and interpret on from there with unknowns | Chosen. |

The JDK's `LiveStackFrame` gives the locals and operands of every frame, compiled or not. So nothing is analysed until a thread has waited while slots were idle, a function's
identity is untouched, and loops, helpers, streams and `main` are all one case. The interpreter notes its writes in a table of its own, so it needs neither the barrier nor marks.
It runs for real only the methods of the JDK's value classes, and static methods that touch nothing but numbers. The price is speed, and reliance on the internals of JDK 25.

At a branch on an unknown it takes every way as far as their meeting place, starts nothing there, and forgets whatever is written. Paths that can only throw are left out, or any check of a result would make
a loop serial. So calls can be started beyond a `throw` in the body, as they can beyond one in a `map`'s lambda. A library method that is given an unknown is not
interpreted, and whatever it could change is forgotten.

## Measurements

Two workers of four slots, on a machine of 32 cores whose load was between 10 and 150. Each figure is from one run, so differences of a third mean little.

| Work | Plain calls | `map` or `fork` |
| --- | --- | --- |
| 2,000 calls of 1 ms, in a loop and in a stream | 0.7 and 0.8 times | 1.03 s |
| A grid of 50 by 50 cells of 1 ms | 1.2 times | 2.66 s |
| `plain-loop`, 20,000 calls | 5.6 s | 5.2 s |
| `plain-tree`, 20,000 leaves | 10.1 s | 9.7 s |
| 160 calls of 20 ms on Strata's types, in seven styles | 0.43 to 0.48 s | 0.44 s |
| The same, with each swap built by Strata inside a function's loop | 0.60 s | |
| 100,000 calls that do no work, in a function | 0.54 s | 0.45 s |
| The same in `main` | 1.10 s | 0.40 s |

On a full cluster a wait only joins a queue, from which the scheduler wakes it if slots fall idle. In 12 seconds of the stress model, start included, 3 of a worker's 640 profile samples were in this code.
That is too few samples to prove the goal of 1%, and old and new were not timed against each other.

## What went wrong

- **Deciding at the wait.** At first a body looked ahead only if slots were idle as it began to wait. One busy moment then stopped the wave that discovers a grid, and the rest ran a column at a time,
  at about 160 calls a second. A body that has not looked must stay wakeable for as long as it waits.
- **The JIT hides objects.** An object that it keeps in registers is reported as null, so a null in a compiled frame counts as unknown. A loop's iterator is the one such object that matters. The weaver asks for its
  identity hash in the authors' methods that make calls, which keeps it in the heap. This is the only weaving. It is a precaution, whose gain was not measured by itself.
- **Rations alone starve.** Passes that find nothing may take 1% of the time. One long fruitless pass in `main` then cut short those of the next eight seconds. Now a thread whose calls have gone one at a time may also
  spend an eighth of that time on another pass.
- **Views.** As a value, a map's entry counts as immutable, and `keySet().clear()` changes an object of another type. Both let a test start a call from stale contents.

## What is left

- What a skipped method of the JDK changes is judged by its name and its receiver's type. A library's static state is taken not to change, an override of a getter to be a getter, and a result to hold
  none of its caller's objects. A program that breaks one of these can have a call started in vain.
- Arguments are built twice, once in the interpreter. Code that takes over a million steps between calls is skipped, and calls that need its result go one at a time. Running a library's methods
  for real on immutable arguments would lift that.
- Calls under a lock, and bodies in a child process, do not look ahead. Nor does a thread that waits in `map` or `join`.
- `main` encodes and tracks each call twice on one thread, which shows when calls take under about 10 us each across the cluster.
- `main` does not look ahead in a program that has a function with `acceptFirstAnswer`. Such a call, started early, could read a file before `main` had written it, and that answer would be saved.
