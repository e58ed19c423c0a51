# Straight code for flat arguments

## The problem

A slot spent 5.5 µs on each call beside the call's own work, against a floor of 1.2, and allocated about 3.6 KB. These are the shares of that time in two workers of a cluster of 256 cores, at COST 10.

| Work | Share |
| --- | --- |
| Fetching, parking, resuming and ending virtual threads | About 30% |
| Encoding and decoding | 21% |
| Finding a cached result, and comparing its stamp | 9% |
| The parents' `map`s, with the encoding and hashing of their items' calls | 6% |
| Hashing the other calls | 4% |
| Noting the function that a slot is in, in case of a crash | 3% |

A third of the allocation was `Encoder` and `Decoder` objects, which had gained a field with each new kind of value. So the seven layers of a `map`, which we had suspected, cost little: they are passed once for a map and not for an item.

## Options

| Option | Verdict |
| --- | --- |
| Remember the last record with its bytes | Two equal arguments would sometimes decode to one object and sometimes to two. It helps only a value that repeats. Not built. |
| Move the encoder's rare fields to a second object | It saves the allocation, but none of the tests for identity, and touches a dozen classes. Not built. |
| Generate a class for each function | It could not read the private fields of nested records without method handles. Not built. |
| **Compose method handles for each function** | Chosen. The JIT compiles the tree as one method. |

`FlatCode` covers primitives, boxes, strings of up to 128 characters and records of those, and reads arrays of primitives. It is made after 512 uses, so a short run never pays for it.
At any other tag or type it declines, and the usual walk gives the value or the error. It still checks that a constructor has stored what it was given. First answers never use it.
Enums and dates are not covered, since their forms need a whole `Encoder`.

## Measured

| Measure | Without | With |
| --- | --- | --- |
| Encoding and decoding, as a share of the slots' samples | 21% | 9% |
| Bytes allocated by the slots for 20 scenarios, sampled | 3.86 GB | 2.77 GB |
| Slots' seconds for 10 scenarios at COST 0 from cold, on four shared cores, taking turns | 6.6, 6.1 | 4.3, 4.8 |
| Slots' µs a call in a cluster's second run at COST 0, on 32 cores, taking turns | 10.7, 8.9, 9.2 | 7.9, 7.9, 8.1 |

Only the third row has this change alone. The last also has two small changes for top-level calls, and its machine waited 34 to 236 s for its host in each run.
On four cores one pair of warm runs showed **no gain**, at 3.8 and 4.2 µs, while the scheduler's time rose from 2.0 to 2.2. What is left there is trips to memory, which the encoding had partly hidden.

## Wrong guesses

- `LoadedRoutine.acceptsFirstAnswer` had 4% of the samples, and only unboxes a `Boolean`. With an `int` in its place the samples went, and those of another unboxing doubled, so we took it for false sharing.
  But a thread that watched the 256 bytes around `Boolean.FALSE` saw them change only when the collector moved it. The profiler is probably charging a miss nearby to that line. The change was dropped.
- We had thought that the stress model's results have no stamp. They have one of 12 bytes, for `Math.exp`, which the model never calls. Some other class on its class path must name it. It stays, since real models have such stamps too.

## What is left

The floor is not near. A cached result is still three dependent trips to memory, and a body that parks comes back to a cold stack.
