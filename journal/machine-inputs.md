# Inputs from the machine

## The problem

Release 0.1.0 searched bytecode for calls that read the default locale, the zone or a property. Small programs taken from other
systems' bug reports got past it: the zone through `java.sql.Timestamp` or `"at " + date`, the charset through `getBytes()`, the last bits of
`Math.exp`, a file that changed between runs, and defaults that another program had set on the worker. The wrong answers were saved.
The JDK has hundreds of ways to each input and one place where it is read, so the patched JDK now reports that place (`guard/inputs/Source`).

## How a read gets into the key

A read is seen while the body runs, and the key is needed before that. Only the last of these options was built. The others were
rejected by argument, and have no numbers.

| Option | Why not |
| --- | --- |
| The whole environment in every identity | Two analysts always differ in something, if only a variable, so nothing would be shared. |
| A static search for what a function may read, with a refusal for the rest | It is the list that had already failed, and each miss would refuse a sound program. |
| Fail the top-level call at a new read, widen the identity and try again | A library that reads twenty properties costs twenty tries, and a random function gives two answers in one run. |
| Save a pointer under the key, and the result under a wider key | It is exact, but doubles the look-ups of every program that reads anything. |
| **Save the result with a stamp of what was read. A caller who disagrees derives another key.** | Chosen. |

A stamp costs 10 bytes and 2 more for each input, and nothing in a program that reads none. Only the second environment pays a second look-up.
It covers the program and not the call, because initializers and caches keep what they read. Its price is that a leaf which reads nothing
is not shared between zones once another function of its program has read the zone on that worker.

Values of properties and variables do not travel, since they would lie on every coordinator's disk. So a function that reads `-Dmode=fast`
is refused unless the worker has the same value, as in 0.1.0.

## Math

Forcing `StrictMath` everywhere would make workers agree with each other, but not with plain Java, which defines the answer. Instead each
of nine methods has a fingerprint of 1,000 results, and a class's calls are rewritten only where the user's differs from the worker's.
On the same kind of processor the bytecode is untouched, so the choice costs nothing.

These are nanoseconds for one operation, as the best of 15 loops, in two runs on a 32-core AMD EPYC with a load of 40. Only the large ratios mean anything.

| Operation | Plain Java | In a function |
| --- | --- | --- |
| `Math.exp` | 6.3, 9.8 | 4.1, 9.0 |
| `StrictMath.exp` | 10.0, 10.3 | 5.7, 11.7 |
| `Math.log` | 7.9, 9.2 | 7.9, 10.5 |
| `StrictMath.log` | 8.8, 6.3 | 8.6, 10.8 |
| `Math.pow` | 17.3, 11.9 | 15.9, 19.7 |
| `StrictMath.pow` | 45.0, 50.9 | 44.8, 32.2 |
| `Locale.getDefault` | 0.9, 0.9 | 8.5, 2.9 |
| Going through a `HashMap` of ten, with the write barrier too | 38.8, 36.3 | 50.3, 42.4 |
| `System.getProperty` | 108, 98 | 8,164, 9,824 |

So `StrictMath` would have cost about three times on `pow`, and little on the others. A property's read walks the stack to learn who asks, which
matters only in an inner loop. The defaults are spared that after their first read.

## The order of enum keys

Hash codes from names make all workers agree. I expected that to be enough, but a sum over a `HashMap` of enums still differed from plain Java's,
whose identity hashes repeat from run to run and cannot be reproduced. Refusing every traversal would refuse `groupingBy` on an enum, which is mostly harmless. So such a body is
run again backwards, and refused if the result differs. This detects and does not prove: two orders can agree by chance, callees and parallel streams
are not reversed, and after 1,000 passes only one call in 32 is checked. What it misses is still the same on every worker.

## Whom to trust

Fifteen libraries were run with no flag, from another zone: Guava, Jackson, Caffeine, Logback, Log4j 2, Commons Lang, Commons Math, Joda-Time, finmath, Gson, SnakeYAML, ojAlgo, Bouncy Castle, Snappy and H2.
The rules here refused one. Commons Lang's `StopWatch` reads `Instant.now`, so a library's stopwatch may now do that. H2 is refused by the write barrier.
Loggers list every variable and read the host's name, and Commons Lang reads the working folder at start-up. Noting those would end all sharing, so
loggers are not watched, and third parties get the worker's values of the properties that describe a machine.

Whether a file exists is not refused. Writing a log needs it, and so does every test that holds a function back with a marker file.

## What went wrong

- `Class.hashCode` first called `String.hashCode`. While the JVM starts, that initializes `ArraysSupport` too soon, and the JVM ran on with hashing of
  two-byte strings broken. It showed only when TLS loaded its certificates.
- The view behind `System.getenv()` put a frame of Knotwork's on the stack, so a look-up in it passed for Knotwork's own and got the worker's value. A test found it.
- `Runtime.availableProcessors` is native, and has no body to patch. An added native overload binds to the same C function.
