# Hot loops in woven code

## The problem

After ca269c89 the stress model lost nine points at both COST 100 and COST 1000. A profile put 98% of the slots' samples in `Valuation.burn` before and after,
and the checks had 0.1%, so the checks seemed innocent. Nobody had timed other loops since they were added.

## The cause

**C2 kept the loop's one variable on the stack.** It inlines `burn` into its callers and unrolls it 16 times. The sampled instructions of a running worker, read with `perf` and `gdb`,
had `xor (rsp),rax` and `mov r13,(rsp)` in all three runs before the change, and in none of three at ca269c89. A store and a load in a chain of 96 cycles are about a tenth.
That the spill came of the inlined `CodeCheck.entering` is an inference from the change that removed it. The commits were not bisected.

Wrong guesses, each of which was measured:

| Guess | Result |
| --- | --- |
| `StopCheck` in the loop | 1.57 ns a round with it and without, also with the worker's flags |
| The loop had been given `rbp` | 1.72 to 1.74 ns for five pairs of registers, in assembly |
| Looking ahead runs `burn` a second time | At most 0.4% of the samples |
| The woven loop is slow by itself | 1,947 us against 1,941. It spills only when inlined, and few-core flags left it standing alone. |

## The change

The commit is "Settle the check at a method's entry from the thread, and hoist write checks past the stop check".

- `CodeCheck.entering` went from the class to its loader, the dispatcher, the strand, its function and a table, in every method. Now the thread holds a `MethodTable`,
  and the full check runs only if that does not settle it. The branch is in the woven method, since one shared branch would have one profile, and a single miss anywhere would put the call into every loop.
- The barrier moves a check out of a loop only if the loop calls nothing. `StopCheck` had put a call into every loop, which ended all hoisting with no test failing. `HotCodeTest` now has that.

Small kernels, in us, each the best of 0.8 s of repeats in one run on a busy machine. The two parts were not timed apart. The first two rows call nothing of the program's, and so show the second part.

| Kernel | Plain | Before | After |
| --- | --- | --- | --- |
| `y[i] += 2 * x[i]` | 286 | 1,446 | 269 |
| The same with `Math.max` and `sqrt` | 292 | 2,235 | 296 |
| The same through a small method | 55 | 4,309 | 274 |
| A generator's field, and an array store | 416 | 4,570 | 534 |
| Arithmetic on small records | 724 | 51,368 | 789 |
| Recursive `fib` | 771 | 4,585 | 1,204 |
| A stream with a lambda | 2,749 | 7,026 | 2,698 |
| `HashMap.merge` and `ArrayList.add` | 1,053 | 2,551 | 1,491 and 1,290 |
| Gaussian draws and `exp` | 1,351 | 1,395 | 1,455 |
| A matrix product on `double[][]` | 1,094 | 1,191 | **2,733 and 2,014** |

The matrix product got worse, unless its one run before was luck: an earlier mean of it was 2,734. Its check now compares each row with the last.

## A call's own CPU

At COST 0 on 32 cores the slots' profile is flat. Encoding and decoding have 24%, hashing 8% and fetching the next strand 6%. Two items were removed:

| Item | Its share before | Change |
| --- | --- | --- |
| A shared hash set of parked threads | 5.6% | Each slot fills pages of 32 (`ParkedThreads`). |
| `ScopedValue.isBound` in each encoder | 1.8% | It is asked only once some walk has been repeated. |

## Measured together

The builds took turns on 32 AMD EPYC cores, after 10 s of warming up, with runs of 5 to 10 s. Every digest was right. The later build also has other changes that were made meanwhile.

| | 9ffcde05, run by run | With both changes |
| --- | --- | --- |
| COST 1000, efficiency in % | 79.3, 82.7, 76.4 | 86.7, 90.2, 88.6 |
| COST 1000, slots' ns a round, against 1.86 on an idle core | 2.13, 2.11, 2.15 | 1.97, 1.92, 1.94 |
| COST 100, efficiency in % | 72.0, 76.3, 74.1 | 79.9, 76.3, 81.5 |
| COST 0, slots' us a call | 10.4, 7.0, 7.2 | 6.6, 6.2, 6.2 |

In a sitting with longer runs, ca269c89 had 89.8, 90.3 and 93.2% at COST 1000, with 1.91 to 1.93 ns a round, and 7.2, 5.3 and 5.1 us at COST 0.
The first change alone had 91.5% and 6.9 us there. Its other two runs' figures were cut from the output. An earlier sitting waited so long for the host's CPUs that it showed nothing.

## What is left

- The goals of 95% and 90% were not shown. Such short runs lose some points at their start and end, and `bin/bench` was not run at its full length.
- The spill was still in the sampled worker in one of the three later runs. It is the register allocator's choice, so any change to what is inlined can bring it back.
- A loop that calls a method reads its array's header at each store, which stops it from being vectorized.
- Reading a row's mark before the inner loop should mend the matrix product.
- `IsolatedFunctions.hashOf` cuts a string at each step of a task, for 2.4% of the slots' time.
