# What a new risk model found

A model with bootstrapped curves, Monte Carlo, Commons Math and Guava was written from the manual, edited in 16 ways and
compared with plain Java. No answer was stale. It did show two other faults.

## Every edit reran the curves

Even an edit of `main` reran all 8 curves and 40 bonds. The first guesses were the logger and the solver, and both were
wrong. Nothing could say why, so `knotwork explain` came first. It named an enum in Guava that compares bytes with
`Unsafe`: the market data has a `Map`, a map may be sorted, and so every enum that is a `Comparator` was reachable.

Leaving such enums out would be unsound, because one can really sort an argument. So their code still counts, but they
are read last, and their doubts are dropped unless they lead back to the authors' code. The same edit now reruns no curve
and no bond. It still reruns the three functions that reach `DescriptiveStatistics`, which does use reflection.

## The user's locale and time zone

With a German client and English workers, `String.format("%.2f", 1.5)` gave `1,50` in plain Java and `1.50` on the
cluster. In Tokyo, a date was a day out.

A worker cannot adopt the user's defaults, because all its programs share one JVM. Comparing whole locales would refuse
every British user of `String.format`. So the bundle carries the locale and zone, and a function is refused only if the
part that its format strings use differs on the worker. That part also goes into its identity.

# A second model: XVA on netting sets

Written from the manual alone, in 284 lines: curves bootstrapped with Commons Math, Hull-White paths from a seeded `Random`, a value
cube for each trade, and CVA, DVA, FVA and their deltas. It has records, a sealed hierarchy, enums with bodies, `BigDecimal`, `java.time`, two kinds of
logger, static tables, a static `DecimalFormat`, checked exceptions caught in a lambda, and a `Ref` of a million rows of CSV.
Beside it went 35 small programs that time one idiom each, and 58 that compare one way of sharing an object with plain Java.

All times are single runs on four cores of a machine that was busy with other work, with five coordinators and two workers on those cores.

| Step | Plain Java | Cluster |
| --- | --- | --- |
| 20 netting sets, 100 paths, on a cold cluster | 2.4 s (not held to four cores) | 8.4 s |
| 200 netting sets, 1,000 paths | 411 s | 63 s. Half the cubes are shared, which plain Java computes again. |
| The same again | | 3.2 s |
| The small run after an edit of the funding spread | | 3.5 s. No cube or exposure ran again. |
| After an edit of one credit spread | | 9.3 s with `--verify`. All ran again, as the table is in the initializer of the curves' class. |

Every answer of the model agreed, through `run` and through `Cluster`. Two results were refused, as the manual says they are:
a `DoubleSummaryStatistics` and a list of `Map.Entry`. Both are [values now](#new-values).

## Wrong answers: static objects that raced

One timing gave it away. Sixteen bodies of 100 ms that shared a static `BrentSolver` took 0.62 s on two workers, and exclusion
cannot take less than 0.8 s. With real work in the objective, a static solver, integrator and optimizer each gave wrong answers, which were saved.
A library's static object had counted as scratch state only if the program called something like `add` on it, a rule made to spare JSON mappers.

| Option | Verdict |
| --- | --- |
| Count every change in a library's object | It had serialized a static Jackson mapper, which only fills caches. |
| Add `solve`, `integrate` and `optimize` to the names | It mends only the library at hand. |
| Count a field that a method with parameters overwrites, or an array of numbers, in a class that the program makes or calls | Chosen. It found all 9 racy library objects tried. Of 8 sound programs it slows one, with a static `Median`, whose pivots are changed only on a path that was not taken. |

Then 24 ways of sharing the authors' own objects were tried, and 13 gave wrong answers.

| Missed | Now |
| --- | --- |
| A static variable that holds an object or an array, set by each call (3) | Found. Only numbers had been. A lazy constant is told apart by being read first. |
| State read after a call inside a helper or an override (3) | Found, by following the state into helpers. So is a callback that makes a call. |
| An object or a buffer in a concurrent map (2) | Found |
| An object reached through a stream or an `Optional` (2) | Found |
| State that a static lambda or method reference captured (2) | Found later, by [following objects](following-objects.md). Summaries cannot follow a call through a JDK interface. |
| A stateful singleton behind a `synchronized` getter (1) | Found by the same means. Distrusting every lock would have serialized the commoner singleton that is only loaded under it. |

Each round of guessing found more, so the list in the manual is unlikely to be complete. The stress model, the
benchmarks and the fault workload get no exclusion and no turns.

## A first call that took a minute

The first calls of a function that reaches Jackson took 48 to 62 s. The first guess was the machine's load, which was 384, and a repeat
on warm workers seemed to bear that out. A profile showed 85% of a worker's time in working out identities: each call that arrived before the first
analysis had ended waited for its lock, and then did it all again. With the result kept, the same step takes 3.6 s, and six functions that use Commons
Math went from 0.9-2.8 s each to 0.1-0.4 s.

## Slow without a word

Of the 35 idioms, 7 made their calls one at a time (about 1.9 s in place of 0.5 s) and 2 ran one body at a time on each worker. All for good reasons, and
nothing said so. Now each is named with its cause. The hints come from the bytecode and not from the workers, so they need no message and cost a call nothing.
In return they cover the whole jar, used or not, and miss a `map` that is serial only because of a lock held at run time. `run` starts the
analysis after 3 s, on a thread that it never waits for, so that a short run pays nothing and a long one hears while it is still going.

## Figures that misled

- The table showed 157 kB for 5,853 results of 320 KB. It counted the 18 bytes that name a stored value, which now come with its length.
- After a change of leader, ended runs showed 0.0 s and a cancelled one 100%. Both figures are now in the control log, which costs one lazy write for each run.
- `explain` printed a dozen steps of a path, most of them inside a library. It now stops where the program enters one.

# Two more models: expected credit loss, and historical VaR

Both were written from the manual alone. The first provisions 3,000 loans from CSV, with a static table of rating transitions and `BigDecimal`
schedules. The second revalues four books of American options over two years of prices. Times are single runs on three cores of a busy
machine, which also held five coordinators and two workers. Most of the gain is duplicates, which plain Java computes again.

| Step | Plain Java | Cluster | Ran again |
| --- | --- | --- | --- |
| Credit loss | 137 s | 7.1 s | |
| After an edit of the loss given default | 126 s | 2.0 s | That function and its three callers. No schedule or curve. |
| VaR | 39 s | 4.6 s | |
| After an edit of the tail's report | 38 s | 1.5 s | 18 calls of two functions. None of the 18,792 option prices. |

Neither ran at first, because each returned a `DoubleSummaryStatistics`. Now every line of output agrees, once the second model's `BitSet` is made a list.

## New values

| Type | Verdict |
| --- | --- |
| `DoubleSummaryStatistics` | Copied field by field. Its public constructor drops the rounding error of the sum, which later additions use. The price is `Unsafe`. |
| The `int` and `long` ones, `Locale` | Their public methods show everything. A locale that has no language tag is refused. |
| `Map.Entry` | Ten classes come back as themselves. A map's own entry is a view, so it gets a private map as `keySet` does. Refusing those would have refused `entrySet().stream().sorted(...).toList()`, which is the common case. |
| `BitSet` | Still refused. `size()` shows its capacity, and `clone()` trims the original, so a function that copied its argument would have changed it. |

## Wrong answers in ordinary Java

The models had no wrong answer. But the rules judge the JDK's methods by name, and `accept` was not among the names that change an object. So 92 small
programs each tried one idiom against plain Java on a cluster, 50 before any fix and 42 after the first fixes. **33 gave a wrong answer with no error.** A race can pass by luck, so that is a lower bound.

| Kind | Wrong | Now |
| --- | --- | --- |
| A static object changed by a method with no telling name: `accept`, `or`, `roll`, `reverse` | 6 | Refused. A method that returns nothing counts as a change, unless its class is known to be harmless. |
| `main` changes a static table's elements through a shallow copy, a stream or an array literal | 14 | 13 refused. The last, through `addAll` into a new list, needed [a check at run time](static-state.md#comparing-the-objects). |
| A lambda changes a captured `Stream.Builder`, buffer, queue or statistics object | 5 | In order |
| A lambda calls a captured function that has state, or that changes its argument | 2 | In order |
| A lambda changes a captured object through a copy, a literal or a default | 5 | In order |
| A lambda calls `get` on a map in access order | 1 | [In order](shared-objects.md#following-captured-objects), later |

The 12 sound programs that were written to provoke a false refusal got none.

- **Copies.** Following every copy would refuse the usual deep copy, `m = TABLE.clone()` and then `m[i] = m[i].clone()`. So a copy is let go once the method
  gives it any new element. That is a miss, and was preferred to refusing a sound program.
- **Functions with state.** `DoubleSupplier noise = random::nextGaussian` was a race. Counting every call on a captured function as a change would serialize each
  payoff that is passed as a lambda. So an interface counts only if the program keeps such a function behind it somewhere.
- **Not tried then.** The [points-to analysis](following-objects.md) could follow `main` and captured objects too, and might close the whole kind. But its false alarms
  cost only speed today, and in `main` they would be refusals.

`explain` on a program with Jackson, Guava and Commons Math took 2.2 s before and after. With one of the three counted as the authors' own code it took
17.4, 6.8 and 5.5 s before, and 19.5, 8.2 and 5.6 s after. No hint changed, and no function was newly refused.

## A false alarm

`Arrays.stream(TRANSITIONS).collect(() -> new double[8], ...)` made both functions that read the table run one at a time. Every callback of the JDK was offered
every value, so the total might have been a row. A fold's accumulator now gets the total and the element apart. `Collector.of` still raises the alarm.
