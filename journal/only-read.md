# One copy for the calls that only read it

## The problem

Arguments and results are copies, so each caller of a function that returns 4 MB of paths got 4 MB of its own. `bench/kinds/Surfaces` does under 1 ms of work in such a call, and its slots spent 2.3 ms.
`WideRevalue` passes a market of 650 KB. Each body got a copy, and compared it with a snapshot for each request: 43% of a worker's samples were `Snapshot.matches`, at the speed of memory.
Only not touching the data can do better.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Lend a copy, and compare it afterwards | A comparison costs nearly as much as a copy. |
| Share under the write barrier, and start a writer again with its own copy | Two results of one call must be two objects, a shared one could be left in a cache or locked, and the barrier has [known holes](write-barrier.md#what-is-still-trust). A sound program would then get a wrong answer. |
| Mark each call site when its class is woven | Woven classes are cached, and the proof depends on the classes in the value. |
| **Prove from the bytecode that the code only reads, and put the copy under the barrier too** | A proof that fails only costs a copy. A mistake in it gives an error, unless the barrier misses the same write. |

## The proof

Code can tell a shared copy from its own only by writing to it, by comparing or locking it, or by leaving it where other code can. `code/reads` follows every reference that may be a *part*: an object of the value that can change, or that leads to one.

- Loads, casts, lengths and tests for null are reads. Any other instruction that takes a part ends the proof.
- A call is followed into its only possible target. If the receiver is a part, it is followed into each declaration in the value's own classes, which are known since the value has been decoded.
- The JDK's methods are on a short list. None hands an element to other code, but for lambdas whose parameters' types exclude parts. A map in order of access is never shared, since `get` changes it.
- A lambda may capture a part if its code only reads that.

**For a result,** the caller is found on the stack, with hidden frames shown, so a method reference or reflection fails the proof. That costs a few microseconds, and so is done from 48 KB.
Helpers that return the result are followed four frames up. It may not be passed to a function or captured by a `Supplier`, which `contain` encodes: two results that are one copy would make another key.

**For an argument,** the proof also goes into the ordinary functions that it is passed to, since their results and exceptions can hold the caller's objects. The classes of its holders are known only once it is decoded.
So it is decoded with the shared copies, and again without them if the proof fails or a codec would see one (`SharedArguments`). That happens at most a few times for each function. One copy is never given twice to one body.

`ReadersTest` has the uses that must and must not share, and `HotResultsTest` mixes readers and writers on a cluster.

**A tester got a wrong answer from the first version.** A reference stops counting as a part once its type shows that it cannot be one, and the types above the JDK's containers were a list. A stream of parts passed as an `AutoCloseable`
was lost, and `==` on its elements then gave true. The barrier cannot catch a comparison. Every interface of the JDK now counts.

## Figures

Single runs on a machine of 32 cores, with a default local cluster. The host withheld 88 s of CPU from the first and 15 s from the second. Both gave the same answer.

| `Surfaces 2 60000` | 5022a272 | With shared results |
| --- | --- | --- |
| The whole command | 11.7 s | 5.0 s |
| The slots' CPU | 135 s | 45 s |

`WideRevalue 2 8` makes 80,000 requests, on four shared cores. These are the two workers' CPU, in a new cluster after a short first run. All gave the same answer.

| Build | CPU | `Snapshot.matches`, of the samples |
| --- | --- | --- |
| 5022a272 | 21 s, 31 s | Not profiled |
| Shared arguments, as first written | 25 s, 28 s, 23 s | 26% |
| With the two mistakes below mended, in a JVM that optimizes sooner | 18 s | None |

That machine's speed varied by half between runs, so the profile says more than the seconds.

- The bodies of one market begin together, and all those that waited for its first decoding got copies of their own.
- Each body took a snapshot of the market's holder, with all its bulk, only to find that it could not be a piece. That was 13%.

## What is left

- In that program a fifth of the samples are now SHA-256. Its map of spots is under 4 KB, and so is no passage, which leaves its outline too long for `KnownKeys`.
- Results that come through `map` or `fork`, results that are passed on, and anything in `main` are still copied.
- `main` compares a large argument at each call, since nothing proves that its other threads leave it alone.
- A part that is stored in a local array or a new record, or a stream of parts, fails the proof. Following those needs a model of the heap.

## A wrong guess

The first `Surfaces` showed no gain, and we looked for a fault in the proof. The profile had 81% in the program's own loop, which went through its matrix by columns and took 4 ms. It now goes by rows.
