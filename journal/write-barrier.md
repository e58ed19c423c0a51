# The write barrier

Release 0.1.0 searched bytecode for shared state. Of 17 fresh programs that had some, 13 came back wrong with no error, and each batch of
probes found new ways past the search. Four had no race at all, such as an id counter, so running bodies one at a time could not have helped.
The barrier watches the write itself. Until plain Java's first write to shared state a worker has seen the same inputs, so it meets that write too, and stops before it.

Two other designs were set aside on an earlier prototype's figures. A class loader for each slot left 8 of the 13 wrong. A fingerprint of the static heap
before each commit cost at least 34 us, and missed state that was set, used and put back.

## Getting checks into the JDK

| Way | Result |
| --- | --- |
| `--patch-module` (10663c18) | It worked at once, but the JVM then ignores every cache of loaded classes. The prototype lost 0.4 s to the default cache alone, and [ours is worth 0.6 s](starting-children.md). |
| A folder of links to the real JDK, with a new `lib/modules` (8e6a3771) | Chosen. Both caches work. It takes 9 s to build and 190 MB. |

The second needs two internal classes of jlink, and a hook where the JVM builds the descriptor of `java.base`. The JVM finds its home from the real path
of `libjvm.so`, so that and the launcher are copies. Each hook fails the build if its method is missing.

The weaver uses ASM, and not the class-file API, which computes stack maps afresh and needs other classes for that. No check adds a branch to an existing method,
so a woven class depends on its own bytes alone and can be cached. A field's branch lives in a small added method, which gives it a profile of its own.

## What it costs

The machine had a load of 35 to 70 on 32 cores. Plain and patched ran side by side, and the figures are CPU time unless they say otherwise. The cluster rows include the checks of inputs.

| Work | Plain | Patched | Goal |
| --- | --- | --- | --- |
| Stress model at the default cost, on one warm worker with two slots (three pairs) | 18.0, 17.6, 17.5 s | 18.5, 17.9, 17.9 s: 2% more | 3% |
| The same with calls that do no work (one pair) | 4.5 s | 5.0 s: 11% more | |
| The same at the default cost, in a worker's first 3 s (three pairs, different seeds) | 6.8 to 7.3 s | 7.3 to 8.8 s | |
| A worker's start, by the clock (nine pairs) | 0.6 to 1.0 s | A median of 0.08 s more, and at most 0.37 s | 0.3 s |
| Strata, pricing 200 swaps (best round in each of three JVMs) | 2.4 to 3.7 ms, over six JVMs | 2.4 to 3.1 ms: lost in the noise | 10% |
| A matrix product, a stencil and `y += 2x` | | 0.98 to 1.04 times | |
| Only `HashMap` and `ArrayList` writes | | 1.2 times | |
| A loop that calls a generator and stores one `double` | 1.0 ns a step | 2.0 ns | |

The last row is the known weak spot. A check is moved out of a loop only if the loop calls nothing, because a callee may lend the array to a forked lambda.
We did not measure what hoisting, the analysis of new objects and the per-class flags gain one by one. The prototype's numeric kernels took 2.4 times as long without hoisting.

## Libraries

A list of trusted fields would not converge: the prototype needed 21 entries for five libraries, and 7 of 11 later uses met another. The plan was to let a library
fill an empty place and never overwrite one. That fails both ways. Caffeine overwrites on every hit, two threads that fill one lazy field overwrite each other, and an accumulator's
first step from zero looks like a fill. So `Rules` asks what kind of store it is, who makes it, and whether the program asked a question or gave a command.

We then wrote 30 probes, on 25 more libraries and the JDK, with objects in static fields wherever a user might put them. Nine were refused at first.

| Refused | Cause | Rule that followed |
| --- | --- | --- |
| Commons Math's `StatUtils.variance` | It clears a shared object that it never uses. | A library may store the value that is already there. |
| ICU, Spring's expressions | Counts of references and of uses | An atomic counter deep in a library is bookkeeping, unless its method hands out numbers. |
| Protocol Buffers | An `initialized` flag | Setting a flag that the method has just tested is lazy. |
| EJML | It notes its matrix type in a field. | An empty field may take an enum's constant. |
| `Date`, `Calendar`, `Collator` | Their questions write. | Those methods are known. |
| JEXL | It guards one shared parser with a flag. | None. It is still refused, as is H2's counter of sessions. |

Other things that we guessed wrong:

- **Libraries lock their caches.** Commons Math fills a static `TreeMap` of integration rules with no lock. So any `put` that a library makes in answer to a question is allowed. The race is the library's, as under any threads.
- **Locks hold no data.** Guava's cache segments extend `ReentrantLock`, so a counter kept in a `LoadingCache` went unmarked until only the JDK's own locks were left out.
- **Knotwork's frames mean that Knotwork is writing.** Its hook around `computeIfAbsent` sits between a library and the map. Caffeine passed in one JVM and was refused on a cluster.
- **A shared format must be refused.** Commons Math's `toString` uses one, as do many programs. A marked format now works on a clone, which is right and needs no trust.
- **Sixty-four bits can tell a method's allocations apart.** In a table of thousands of rows the outer array seemed to escape, and the checks overflowed the initializer.

## What is still trust

- A library's cache, pool or logger is known by its name or type. State that matters under such a name is missed.
- A key that is too coarse is caught only if the method that stores it leaves out a whole parameter.
- Writes to the fields of a shared exception are not seen.
- A library's thread-local is its own. A worker's calls never share one, whereas plain Java's do.
- Native code, native memory, classes that a library generates in a loader of its own, and JDK modules outside `JdkPatch.MODULES` have no checks.
- An initializer too large to take checks goes without them.

The probes and the rules have one author, so they show that the rules are enough for these uses and not how often they fail. [An independent batch](independent-batch-1.md) does that.
