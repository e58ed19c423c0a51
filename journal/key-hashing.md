# Getting a digest on a new thread

Every call hashes its arguments on a new virtual thread, so a thread-local `MessageDigest` would be made once and used
once. Three ways to hash 40 bytes with SHA-256, in a throwaway program: nanoseconds a hash on each thread, the median of
31 rounds of 200,000, on a busy 32-core machine (load about 20).

| Way | 1 thread | 4 threads |
| --- | --- | --- |
| `MessageDigest.getInstance` each time | 154 | 189 |
| Clone one prototype | 94 | 123 |
| Borrow from a pool of 64, padded, by `getAndSet` | 124 | 343 |

The pool was the expected winner, as it makes almost no garbage. It lost: it needs an atomic swap, and its digests move
between cores. (The test spread each thread over all the slots, which is its worst case, but it lost with one thread
too.) Cloning shares nothing that is written, so it was kept, at the price of a few short-lived objects a key.

Later each slot got a digest of its own, which needs no swap and stays on its core: see [a worker's CPU](worker-cpu.md). Everything else still clones.
