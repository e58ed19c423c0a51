# Arguments that can change, and have not

## The problem

`bench/kinds/Revalue` asks for 20 prices for each one that is computed. Each request passes a market of 25 KB, with a `HashMap` of arrays, a `TreeMap` and a matrix.
That is too small to be [bulk](mutable-arguments.md), and [pieces](passing-large-values.md) were only for immutable parts. So a hit took about 200 µs, beside 100 µs of useful work for each request.

| For each | What was done |
| --- | --- |
| Request, and again when looking ahead | A walk to encode it, a second walk to search it for bulk, and SHA-256 over 25 KB |
| Execution | A decoding, and another encoding to see that it was unchanged |

The least that a hit can cost is one comparison of 25 KB, which is about 2 µs, or nothing where nobody can have written to it.

## The design

| Step | How | Class |
| --- | --- | --- |
| Sending | The third walk over an object takes a snapshot, and keeps its bytes. Later calls compare the object with that. | `MutablePieceWriter` |
| Receiving | Known bytes are found as immutable pieces are, and the body gets a copy from the snapshot. | `PieceReader` |
| Passing it on | All copies of one snapshot share the bytes that any of them has given in a place. | `MutablePiece.Model` |
| After the body | The copy is compared with the snapshot. Only a difference leads to the old comparison, which decides. | `ChangeCheck` |
| The key | A call is found by its short bytes, and the serial number of each passage of 4 KB or more. | `KnownKeys` |

A body that is [proved only to read](only-read.md) needs neither the copy nor the comparisons.

## Why no key changes

A walk over plain data depends on four things, and each is checked at every use.

| It depends on | Checked by |
| --- | --- |
| Each field, element and trait, with raw bits, a table's size and a tree's shape | The snapshot, which is taken before the walk and compared after it |
| The declared type, and the classes that have been spelled out | `Piece.fits` |
| Whether the encoding has met one of its objects, in another argument or in bulk, and the next number if it refers back to one | `areAllNew`, `mayBeginAt` |
| Whether a static field leads to one of its objects | The versions of the static scopes |

Views other than the wrappers of `Collections`, ties to `Ref`s, a library's holder, constants that can change, caches and lazy fields all take the old way. First answers are decoded as before.
`KnownKeys` compares whole outlines and not their hashes, and a serial number stands for bytes that never change.

`MutablePiecesTest` makes 1,800 calls whose arguments share parts in every way and now and then change, and compares bytes, keys and copies with a new JVM's.
**It found a wrong encoding in the first version.** A holder was remembered while its inner piece was being repeated, and so did not know that its bytes refer back to a number. After one more array it named the wrong object.

## Figures

Single runs on a machine of 32 cores whose host withheld about a fifth of the CPU, with a default local cluster. Both builds gave the same answers. The later has this change, and shares results but no arguments.

| `Revalue 2 60`: 600,000 requests | 5022a272 | After |
| --- | --- | --- |
| The whole command | 12.3 s | 8.1 s |
| The slots' CPU, of which about 40 s is the prices | 128 s | 57 s |

The steps were not timed apart. In a profile of the first version, the search for bulk was a third of what was left of a hit's encoding, so known pieces are now left out of it.

## Saved calls from `main` are still slow

A swap model's `main` made 200,000 calls, each with a list of 50 trades, a market and a scenario, in about 3 KB. Its pricing was left out. These are single runs on four shared cores, and their outputs were not compared.

| | 5022a272 | After |
| --- | --- | --- |
| The first run | 40 s | 41 s |
| With all saved | Not run | 21 s, with 37 s of CPU in the client, 28 s in the coordinators and 11 s in the workers |

**So this change shows no gain there.** Each call's 3 KB still go through the control log, since no part is long enough to be a passage. Before the change, encoding was 28% of such a client's samples, and the client was not profiled again.
[Shorter passages](calls-from-main.md) came later, and that entry times the rerun below.

A rerun with 1% of the trades changed was not timed. It should take a tenth of a parallel stream's time, but a run of 700 saved calls took 4.5 s at 5022a272, beside 7.6 s for the stream on the same four cores.
That client used 11 s of CPU in a cold JVM, in loading classes, decoding 600 curves and encoding them again for their `Ref`s.

## Not built

| Option | Why not |
| --- | --- |
| Trust an object's identity, with no comparison | It is wrong after the first bump. |
| Keep the hash's state after the market | The market usually comes last, and no key may change. |
| Make the bytes only when a call is sent | It would save two copies of 25 KB, or about 4 µs a hit, and every user of `Arguments.bytes` would change. |
| Lower the threshold of bulk | It would change keys. |

## Wrong guesses

- A holder of bulk looked like any other piece, so each body walked 650 KB several times to learn that it was too large. That was 11% of `WideRevalue`'s samples. A walk that refers to bulk is no longer counted.
- The snapshot of a `TreeMap` was expected to be cheap. In a program with a parallel stream each copy must be relinked to its original's shape, which was 9% of a worker's samples in a swap model with three such maps.
