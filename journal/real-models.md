# Where a real model's time goes

## The problem

The Strata model takes about 1 s as a parallel stream on 32 cores. The cluster's goal is 1.3 times that, and 0.3 times when all is saved.
**The cold and the saved goals are still missed**, and the warm one is met only by a cluster's third model run.

The stream's clock starts after `main` has loaded and initialized Strata. So does the cluster's, but a cold worker then does all that again,
and the client is a new JVM every time.

## The terms

These are from profiles of a very busy machine, so only the proportions count. The floor of each but the last is nothing.

| Where | Term | Before | Change |
| --- | --- | --- | --- |
| Cold worker | Counters of the barrier's and the stop's checks | Two thirds of the calibration's samples | Not inlined by the quick compiler |
| Cold worker | Reflection on fields, which makes a class for each busy field | About half of decoding | Fields are reached by offset |
| Worker | Encoding an argument again, to see whether the body changed it | 5% of the cold slots | Immutable parts are repeated as they came |
| Worker | Running ahead searches each trade for what it has written | 6% of the warm slots | Skipped for a value known to be immutable |
| Worker | Running ahead through a pricer that makes no call | 7% of the slots | After 16 fruitless passes, charged by the clock |
| Worker | Every waiter decodes a curve at once | 4% of the warm slots | One decodes, and the others wait |
| Client and worker | Unpacking whole packages to list their constants | A sixth of the saved run | Listed once on a machine |
| Client and worker | Loading and linking our own classes for `run`, objects and running ahead | Not measured | The build's training runs a jar |
| Cold worker | The slots queue for Strata's classes and initializers | About 1.2 s, by the time of the books' bodies | None. Plain Java takes 0.6 s for these and its start. |

**The counters were the surprise.** We had measured the barrier only in optimized code, and on one thread. Before a method is optimized it counts
every branch and call, also in what is inlined in it. One array store then updates about a dozen counters that all stores in the JVM share, from
32 threads. Called in place of inlined, the check runs as optimized code, which counts nothing. The JVM's flags cannot say this for one compiler
alone, so workers get a file of directives, `compiler.json`.

## Measurements

One quiet machine of 32 cores ran both builds in turn, with one coordinator and one worker, as `bin/swaps 32` does. Each cell is the median of three
runs in seconds, with the range. Every total equalled plain Java's, or on the third seed the other build's.

| | Before | After | Times the stream, which took 0.96 (0.90-1.13) |
| --- | --- | --- | --- |
| Cold | 6.55 (6.17-7.80) | 4.58 (4.36-6.55) | 4.8 |
| Cold, with every change but the directives | | 6.11 (5.74-6.57) | 6.4 |
| The next run, on other trades | 1.41 (1.23-1.54) | 1.35 (1.32-1.37) | 1.4 |
| The one after | 1.31 (1.23-1.43) | 1.03 (0.90-1.23) | 1.1 |
| Everything saved | 0.88 (0.88-1.07) | 0.70 (0.69-0.83) | 0.73 |

So the directives gain about 1.5 s, and take the calibrations from 78 s of slots' time to 24, though one run still took 65. The other changes were not timed one by one.
The second run gains little, probably because a shorter first one leaves more to compile. A saved run's whole process still takes 2.5 s.

## Tried and dropped

Two thirds of a cold worker's optimizer goes to code other than the model's, much of it parsing class files. We expected much from keeping that out of its
queue. These are single cold runs on a host where the defaults gave 5.5 s, and had given 4.9 s shortly before.

| Option | Seconds |
| --- | --- |
| Never optimize the parsing, weaving and analysis of classes | 5.2 |
| The same, and the interpreter that runs ahead | 5.0 |
| The first, and no profiling while the optimizer has a queue (`Tier3DelayOn=1`) | 5.2 |

All are within the noise, and each would slow a worker that lives for long.

## What is left

- A saved run is a cold client: it works out the layout of each class that it passes, encodes 2,000 trades, publishes its jar and decodes 800 results, mostly in the interpreter.
  No part is over a quarter. Publishing and the layouts could overlap with the start of `main`.
- Workers could load a program and its libraries while `main` is still reading its data.

## Initializers that deadlock

One cold run of about twenty never ended, and we have no dump of it. 37 more on a busy machine all ended. Initializing Strata's classes from four threads in random orders
deadlocked plain Java once in four tries, in Joda-Convert, and an eight-line program with two such initializers hung a worker every time. So this is the likely cause, and a fault either way.

A lock around initializers cannot help, since the JVM has already taken the class's own. Checks before every first use would need an analysis of whole libraries.
So `InitializerDeadlock` notices the stall, and the worker restarts as after a crash. The small program now gets its answer in 17 s, from a child process that runs one call at a time.

## Plain calls

`bin/shapes plain-calls plain-full` times each style against `map` or `fork`, five times in turn, and checks every answer. These are three runs on a default local cluster of that machine.

| Style | Time over that of `map` or `fork` |
| --- | --- |
| A loop, a stream, and a loop with forks in it | 0.95 to 1.18, 1.19 to 1.27, and 1.22 to 1.24 |
| A grid | 1.01 to 1.08 |
| A full cluster: 25,600 roots, each with ten calls of 0.2 ms | 1.035 to 1.060 |
| The same, in a build that never runs ahead | 0.988 to 1.036 |

All are within 1.5 times. **Running ahead on a full cluster misses its goal of 1%** in these runs of 2.3 s. The medians differ by 1.6%, and a clock around the passes gave 1.7% of the slots' time.
Both include each run's start and end, when slots really are idle, and the clock includes a cold first round. A long run was not measured.

## A saved answer from Python

`python/time_saved.py` asks one at a time for 500 answers that another process saved. On that default cluster the median was 10.0 to 10.3 ms, against a goal of under 10, and the
first twenty took 18 to 20 ms. With one coordinator it was 9.0 ms, in one run on a busy host. Nothing was changed. Such a call is still accepted with a sync and dealt to a worker, because only workers work out identities.
