# Refusing clocks and chance

## The problem

An ordinary function could read a clock or draw with no seed, and its first result stood. Nine classes then tried to keep that from showing. They guessed which comparisons were deadlines and which only warned, and they recorded who had drawn so that `forget` would keep parents and children alike. Testers, which were models, found a new form after each fix: a budget that is tested once, a generator in a cache, a warning through a helper. And a hundred calls of an unseeded `path(spot)` were one path, with no error.

## The design

Both are now errors outside a first answer, a logger and a listed class. `Outside` decides. What follows is only about seeing each use.

| Use | Where it is seen | Why there |
| --- | --- | --- |
| `nanoTime`, `currentTimeMillis` | At the call, in the program's and the libraries' classes (`ReadingSites`) | The JVM has its own code for both. |
| `ThreadLocalRandom.current` | The same | The JDK and the worker's scheduler call it all the time. |
| Those three by a method reference, a handle or reflection | In `MethodHandles.Lookup`, which hands out a stand-in | All three routes meet there. |
| `Random`, `SplittableRandom`, the JDK's newer generators | At the step, by a bit in the header of a generator that has seeded itself | Making one must stay free. |
| `SecureRandom`, and so `UUID` and keys | In the three providers | Only `SHA1PRNG` with a seed is repeatable. |
| Commons Math's and Strata's generators | The same bit, woven into the listed classes (`GeneratorSites`) | Each distribution reads the clock for a generator that it seldom uses. |

A handle of a public method of the JDK is cached for the whole JVM, so the stand-in is also put in after that cache. Otherwise the worker's own `System::nanoTime` would have been handed to programs.

**A logged duration.** `ClockFlow` runs over the method as it was compiled, and gives each value the set of readings, new arrays and new builders that it came of. A few calls convert, and a few log. Every other use lets its operands escape, and a container that escapes takes its contents along. A reading that does not escape gets no hook at all. The old `ClockFlow` went through the instructions in order with a bit for each slot, which cannot see a loop or an alias, so none of it was kept.

**Libraries.** `trusted-outside.txt` lists who may read. The judge looks at the nearest frame of the program that is not a relay. So Guava's ticker is allowed under its cache and refused under a `Stopwatch`, even one in a cache's loader. The entries came from a scan of about a hundred jars for these calls, and from running each library.

## Options that were rejected

| Option | Fault |
| --- | --- |
| A clock that stands still | A budget would never end, and seeds would repeat. |
| A seed from the call's key | Repeated draws would be equal, with no error. |
| To refuse the making of a generator | `new NormalDistribution().cumulativeProbability(x)` and Strata's Black formula would be refused. |
| To allow any chance with a frame of the JDK in between | `shuffle(list, new Random())`, `UUID` and `KeyGenerator` all have one. So the JDK's own uses are a short list: temporary names, RSA blinding and connections. |
| To allow a library's timestamp in a constructor, an initializer or a class named like a stopwatch | That was a guess at intent. `FastDateParser` needed it, and is now listed as reading the year. |
| To follow a reading into the program's own `log` method | Each added form was the start of the last design. The error names two remedies. |

## What went wrong on the way

- Scala's interpolation makes its builder with a capacity, which the first list of calls lacked. Its `Console` counts as a standard stream, since `withOut` is refused as a change to static state.
- Kotlin's `asJavaRandom` and Commons Math's `RandomAdaptor` call `Random()` and ignore its seed. So a subclass is watched only if its `setSeed` keeps a number of its own.
- A refusal inside Kotlin's `withTimeout` left a child that never ended, and `runBlocking` waited for it. It is now refused before the child is made.
- A `Calendar` that was set to another day was taken as clean, since the time of day used to be allowed. It still has the clock's hours and milliseconds. Those parts are now followed too, through `add` and `roll`. That refuses `getTime()` even where only the day is then printed, and the remedy is `clear()`.
- A first answer walks its stack for each draw, so at first it was asked only once. A tester, which was a model, then had it draw again inside a cache's loader, and an ordinary function saved that draw. The walk is what tells who may not keep the number, so the shortcut went.
- A library's unseeded generator arrived from a function without its bit, so 1,000 callers of `fit(vol).sample()` got one sample. No encoded byte may change, and a fixed seed would be worse for a `Cluster` client, which is not woven. So an ordinary function may not pass or return one. The price is that a distribution needs a seed to be a result, even if nobody samples it.
- The error used to name a class to list, which was often the model or a library's generator. It now names none for a clock or a draw.

## What remains

- A tester, which was a model, got the clock into results through a zip entry and `Properties.store`. Both are now refused. The same tester found five ways that are not: `Calendar.toString`, a `LogRecord`'s time, `ScheduledFuture.getDelay`, the load time in the statistics of a function's own cache, and a serialized copy of a library's unseeded generator. Nor is the century that `SimpleDateFormat` gives to a year of two digits. A hook on each reading inside the JDK would find all but the copy, but would have to tell them from every timed wait.
- A method reference that another thread runs has no line on that thread's stack, so its error names only the class.
- ojAlgo's solvers stop at a time limit, so they are refused until their stopwatch is listed. Guava's `Stopwatch` and Kotlin's `measureTime` are refused even for a log.

## Tests

`ClocksAndChanceTest` runs two tables, `readings.txt` and `library-readings.txt`. Each row is refused with its line, or gives plain Java's answer. Kotlin, Scala and Strata were tried by hand, since their compilers and jars are not in the suite.

| Dropped | Why |
| --- | --- |
| `TimeBudgetsTest` | Each of its programs branches on the clock. Its forms are rows: in the method, in a helper, tested once, and only to warn. |
| `DrawsTest` | Each of its programs draws in an ordinary function. Its generators are rows: new, static, in a cache, in a library and on a thread. |
| `UncheckedInputsTest` | The notices are gone, and `explain` lists refusals instead. |
