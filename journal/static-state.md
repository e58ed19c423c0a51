# Refusing state that workers cannot see

**Problem.** `main` sets a static field, a function reads it, and a worker sees the default: a wrong number with no
error. Refusing every mutable static would be simple, but would also turn away lookup tables, lazy caches, counters and
loggers. Looking only for `putstatic` would miss the commonest case, a `static final` map that `main` fills.

**Choice.** A small data-flow analysis follows where each reference came from: a static field or a parameter, and the
last field on the way. Each method gets a summary of what it changes, reads and returns. A function is refused if it
reads something that is changed by a method of the program's authors that no function reaches. Two exceptions keep sound
programs running. A change made by a method that also reads the state, and that the function itself calls, is a lazy
cache. And adding to a counter is not a read.

Libraries are followed only through names that speak of settings, and through static helpers of the same class. Their
other writes are mostly caches. With Jackson, this accepts a mapper that `main` only uses and refuses one that it
configures. The JDK's methods are judged by name.

**What failed.** A Guava `Multimap` filled by `main` slipped through at first, because its interface has too many
implementations to follow. A library's abstract methods are now judged by name too. System properties turned out to be
only half covered by analysis, since `-D` and the environment are set outside the program. The bundle now carries digests
of those that the code names, and a worker with another value refuses.

**Cost.** Nothing for a function that reads no mutable static. The flow analysis got through all 78,732 methods in 14 MB
of common libraries without an error.

It is a heuristic in both directions, and docs/reruns.md lists what it misses. Sending `main`'s static state to the
workers was not tried: it would have to be part of every key.
