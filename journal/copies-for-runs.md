# What a copy for each run costs

**Problem.** A program with a `@Cache` field gets [a copy for each run](bugs/cache-outlives-run.md). That took the fault harness's slowest short call from 4.3 s to 6.2, and
halved its short calls. [We had guessed](the-contract.md) that each copy repeated `Identities`, `CodeCheck` and weaving, and had not profiled it.

## The profile

The harness's three workers were sampled for 20 s on three busy cores. Slots had 1,101 samples and compilers 1,264.

| On the slots | Samples | Cause |
| --- | --- | --- |
| Walks of the stack in `Asker.find` | 260 or so | The harness's own file writes. They have nothing to do with copies. |
| The same, from a slot that reads its count of allocated bytes | 70 | A new check of native methods, which ran after every step. Fixed in 2249d275. |
| Loading classes | 213, of which 150 wove entry checks | Each copy |
| Finding the static fields that functions read | 87 | Each copy |

So the guess was half right. Weaving the entry checks was the largest part, and identities were small. Compiling the same code again cost more than either, and no sharing of analyses helps that.

A small client then opened one run after another, and made the same two of the harness's calls twice in each. The first two took 300 to 400 ms longer than the second two.
**Sharing the workers' analyses did not change that at all.** The time was in the client: each `Cluster` made a new `Catalog`, and the contract had added a search of a lambda's whole reach to its first call.
That was half of the client's samples, and the harness's clients all share one JVM.

## What was done

| Change | Why it is sound |
| --- | --- |
| All copies of a bundle share its analyses and its classes with entry checks (`Classes.analysis`, `CheckedMethods`). | They follow from the class files. What a run has seen of reflection stays with its copy. |
| A process's connections share a `Catalog`, and that search is kept on disk. | The same |
| A copy passes whole to a later run if no class with a cache has been initialized in it. | No such cache can exist yet. |
| The control leader says when a run has ended. | A run stays open for 5 s after its goodbye, and had kept its copy all that time. |

| Mean milliseconds over runs 11 to 20, on two clusters | A run's first two calls | Its next two | Difference |
| --- | --- | --- | --- |
| f31b5cb3 | 698, 526 | 268, 169 | 430, 357 |
| The first three changes | 441, 266 | 361, 188 | 81, 78 |

The builds took turns on three cores of a busy machine. The first change alone took a worker's slots from 197 samples to 135.

**A wrong first try.** No copy of the harness passed, because listing a class makes a cache of each of its fields, and its recorder has a `final Path`. Such a field no longer counts.

**A wrong answer that this brought.** A tester, which was a model, had one run schedule a delayed task that fills the cache, and end. The task waited on a thread of the JDK's, the copy passed, and the next run got 300 for 600.
Counting delayed tasks would miss a cleaner's. So a copy that has passed is spoiled as soon as a thread that runs no call uses a cache, and the calls in it begin again. `CachesOfRunsTest` failed without that.
An initializer that such a task sets off, or reflection, calls no hook. So no copy passes while the common pool has a delayed task. A cleaner's action that reached a cache by reflection then gave 300 for 600 too. So no copy passes either that has loaded a class which names `Cleaner`, or has a finalizer.

## Options that lost

| Option | Why not |
| --- | --- |
| Pass a copy whose run has called no hook for a cache | Initializers and reflection call none. Whether a class is initialized can be asked of the JVM. |
| Let runs share a copy until one makes a cache, and then spoil it | Calls would run twice in a sound cluster, once for each real program with a cache and each worker. |

## What is left

Runs that are open together still have a copy each, and each copy is compiled by itself. A program that does use its cache still loads all its classes for each run, [libraries included](lasting-libraries.md).

**The harness's slowest short call was not timed again** on a quiet machine, so we do not know how much of the 1.9 s is back. `FaultsTest` passed in one run of the whole suite.
