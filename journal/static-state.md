# Refusing state that workers cannot see

*Superseded by [Lambdas on trial](lambdas-on-trial.md) and [Changed static state](changed-statics.md). The bytecode analysis described here is gone.*

**Problem.** `main` sets a static field, a function reads it, and a worker sees the default: a wrong number with no
error. Refusing every mutable static would be simple, but would also turn away lookup tables, lazy caches, counters and
loggers. Looking only for `putstatic` would miss the commonest case, a `static final` map that `main` fills.

**Choice.** A small data-flow analysis follows where each reference came from: a static field or a parameter, and the
last field on the way. Each method gets a summary of what it changes, reads and returns. A function is refused if it
reads something that is changed by a method of the program's authors that no function reaches. Two exceptions keep sound
programs running. A change made by a method that also reads the state, and that the function itself calls, is a lazy
cache. And adding to a counter is not a read.

Libraries were first followed only through names that speak of settings, which missed `reseed`, `tune` and any other verb. The
rule is now structural: a library is followed through its commands, the calls whose results are unused, and what it changes in
answering a question is a cache. With Jackson, this accepts a mapper that `main` only uses and refuses one that it configures.
A random generator is the one common object whose questions change answers, so it has a rule of its own. The JDK's methods are
judged by name.

**What failed.** A Guava `Multimap` filled by `main` slipped through at first, because its interface has too many
implementations to follow. A library's abstract methods are now judged by name too. System properties turned out to be
only half covered by analysis, since `-D` and the environment are set outside the program. The bundle now carries digests
of those that the code names, and a worker with another value refuses.

**Locale, zone and properties in libraries.** Nearly every library formats a message somewhere, so refusing what might read
the default locale would refuse them all. A library is instead woven to ask at the read itself. Stopping it at every read still refused
Jackson for a user in London, because a class initializer makes a date format and then sets its zone, and it would have stopped Commons Lang, which copies
every property at start. So a read by name now returns the user's value. Joda-Time reads `user.timezone` inside a `catch` and keeps its fallback, which is why
one refusal now ends a worker's trust in the program's libraries. Commons Lang got past the first version through `TimeZone::getDefault`.
Setting the worker's own defaults was ruled out, since programs share a JVM.

About 25 small programs over Commons Math, Commons Lang, Guava, Jackson, Joda-Time and SLF4J were compared with plain Java on a cluster.
Three differed silently on the first try, and none does now. Together these changes raised the first analysis of a Jackson program from 1.9 s to 2.6 s
of CPU, in single runs on a very busy machine.

**Cost.** Nothing for a function that reads no mutable static. The flow analysis got through all 78,732 methods in 14 MB
of common libraries without an error.

It is a heuristic in both directions, and docs/reruns.md lists what it misses. Sending `main`'s static state to the
workers was not tried: it would have to be part of every key.

## Comparing the objects

**Problem.** Each batch of small programs found more ways for `main` to reach a static object, such as `addAll` into a new list, and a rule for each was not converging.

| Option | Verdict |
| --- | --- |
| Follow `main` with the points-to analysis, and refuse on a doubt | It would refuse the usual deep copy. Kept only where every object at the instruction is the static one, for clients and caches. |
| A check at every store in `main` | Not tried. It slows numeric code, and does not see through the JDK's views. |
| Run the initializers again in a second loader, and compare | Not tried. It would work in a client, but an initializer that opens a file for writing would do so twice. |
| One digest for each static field | Not tried. It cannot tell a lazy hash code from a rate. |
| Keep each mutable field's value and each container's elements after the initializer, and compare at a call | Chosen |

A difference counts only if the function reads that field or container and no function changes it, which the points-to analysis says. That analysis runs only once something
differs or a million values have been compared. What one class's initializer changes in another class is accepted, or an enum that registers its constants would be refused.
Comparing for a share of the time, as a `Ref` does, was ruled out: bump, call and restore is the commonest case, and it would slip through.

**Probes.** Three batches, each written before the fixes that it led to, were compared with plain Java on a cluster, one jar each. They were aimed at
suspected gaps, so the counts are no rate for real programs. They cover [lambdas](shared-objects.md#following-captured-objects) too, where a race can pass by luck.

| Batch | Programs | Sound ones | Wrong before | Wrong at first try | Wrong now |
| --- | --- | --- | --- | --- | --- |
| 1, with the two known cases | 62 | 14 | 42 | 7 | 0 |
| 2 | 54 | 12 | 31 | 9 | 0 |
| 3 | 34 | 8 | 20 | 7 | 0 |

The last two to go were a thread-local's object that `main` changed through a list, and a captured object that was thrown, caught and changed. The kind is much narrower and is not closed:
another batch would probably find more. One sound program was newly refused on the way, when any doubt counted under a cache, and is not now. Another was refused before and still is.

**Cost.** Single runs on 7 shared cores, before and after:

| Static table | 300,000 calls in a `map` | One new call | One repeated call |
| --- | --- | --- | --- |
| 100 doubles | | | 0.23 us, 0.28 us |
| 5 million doubles | 4.3 s, 4.3 s | 13 ms, 16 ms | 4 us, 2 ms |
| 500,000 mutable objects | 4.2 s, 4.3 and 4.7 s | 13 ms, 37 and 41 ms | 37 us, 20 and 26 ms |

A loop in `main` that repeats a call over a large table is the case that pays. A program with Jackson, Guava and Commons Math in static fields took 15 s before
and 19 s after, with its cluster's start, in one run each.

## Thread-locals, and what looking at objects broke

A thread-local has no content when its initializer ends, so in `main`'s process `get` is woven, and each thread's first value is read then. The readings stay with their thread, and a
branch also checks those of the thread that started it. One list for all threads was ruled out, since it would grow with every item of a `map`. Bytecode alone catches the change only if the list
holds nothing else, which is all that a client gets.

A review then tried 29 sound programs, with loggers, executors, weak maps, a ring of a million nodes and threads that change state during a comparison. The comparison broke six:

| Program | What happened | Now |
| --- | --- | --- |
| `Collections.nCopies` of two billion | It was listed, and the run failed | A wrapper from `Collections` is read by its final fields |
| An unmodifiable view of the program's own list | Its `get` ran inside the initializer | The same |
| A synchronized list whose lock another thread holds | Every call waited for the lock | The same. A `Vector`, `Hashtable` or `StringBuffer` is still read under its lock. |
| Subclasses that override `entrySet` or `toArray`, two programs | The override ran, and printed or threw | Such a container is not listed |
| A class whose initializer failed, which `main` caught | The next call failed | Its fields count as unchanged |

Watching thread-locals refused a seventh, whose buffer `MessageDigest.digest` fills. The JDK's methods that fill an array are known by name, and one that is missing there gives such a refusal.

Every initializer also compared all static state twice. Beside a list of 500,000 objects, 200 enums took 11.9 s to initialize, and take 0.5 s now that one which reaches no other class's state
is spared (one run each, on 6 shared cores). A static array still takes twice its size in `main`: a digest in place of the copy was not tried.
