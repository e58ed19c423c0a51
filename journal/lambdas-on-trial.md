# Lambdas on trial

**Problem.** A `map` or `fork` lambda may change what it captured, and plain Java then fixes the order. Release 0.1.0 found such lambdas in
bytecode and made them take turns. Each batch of new programs found a change that it missed, the last of them inside a `toString`, and each miss was a race whose
answer was saved. The write barrier sees the write itself, so the question became what to do at that moment.

| Option | Verdict |
| --- | --- |
| Run every lambda in order | Right, but `i -> f(i) + 1` would make its calls one at a time. It is kept for lambdas that end in their only call, where it costs nothing. |
| At a write, wait for the earlier items and go on | Wrong. The item may already have read what an earlier one was about to change. |
| Let the first item run for real beside the others, and have its write wait for them | It deadlocks on paper: `synchronizedList.add` would wait while it holds the monitor that the others need. Not built. |
| Leave marks on until the owner writes | It would make repeated maps over one large capture free. But a write by another thread leaves an unmarked object under a marked one. Not built. |
| Mark the captures, try all items, stop each before its first write, and run the rest again in order | Chosen. |

A stopped item does not stop the others. They run on to their own first write, so that their calls are cached for the second pass. That makes
`i -> sum[0] += f(i)` parallel, which it was not before. A map is tried up to three times, because a lambda that fills a lazy field is stopped only until one item has filled it.

## What cannot be redone

A fork's parent has moved on by the time the fork is stopped. So has a map of tail calls, when one call throws after later lambdas have run.
A function is pure, so its body starts over, and that lambda is run with more care from then on. This is also what keeps marks off the hot path: a map of tail calls
marks nothing until one of its calls has thrown.

`main` cannot start over. Its maps of tail calls are always marked, up to a limit, and an overrun after a change is an error. For its forks, running them all in order would be safe but
serial, and trying them all would refuse `fork(() -> list.add(f(1)))`. A short scan guesses which will write. A wrong guess costs speed or gives an error, and never a wrong answer.

## Measurements

One machine, which was busy (load average about 40 on 32 cores), with two workers of four slots. Each map has 48 calls of 40 ms, so one thread takes 1,950 ms and eight slots at least 240 ms.

| Lambda | In `main` | In a function |
| --- | --- | --- |
| Sets a field of its item | 404 ms | 313 ms |
| Appends to a `StringBuilder` through a shared `DecimalFormat` | 388 ms | 364 ms |
| Nested maps that fill a matrix | 437 ms | 346 ms |
| Reads a lazily built table before its call | 425 ms | 379 ms |
| Draws from a generator, and ends in the call | 321 ms | 280 ms |
| `by.computeIfAbsent(...).add(f(i))`, which writes before it calls | 1,945 ms | 1,885 ms |

The cost of an item whose call is cached, as the best of 25 rounds, over two runs. The new figures include the write barrier.

| Map | 0.1.0 | Now |
| --- | --- | --- |
| 200 tail calls | 159 to 197 ns | 174 to 178 ns |
| 8 tail calls | 157 to 164 ns | 183 to 297 ns |
| 200 tried items | 183 to 195 ns | 209 to 268 ns |
| 8 tried items | 243 to 310 ns | 210 to 519 ns |

Marking is dear when a small map captures much. Four items that captured a list of 500,000 objects took 111 ms for each map. Now a lambda whose marking took
longer than its map runs in order the next time, until it has used as much time as marking would. Twenty such maps then averaged 47 ms, on a machine that was about as busy.

Of 27 new programs, 25 printed what plain Java prints. The other two read static state that their caller had set, and were refused by name.

## What went wrong

- A parent that added to a `Vector` waited for its fork inside `add`, and the fork waited for the monitor. A poll turns that into a conflict after 3 seconds, but in `main` that refused a sound
  program. A fork that captures an object with synchronized methods now runs in order.
- The barrier lets a getter fill a lazy field. On a captured object, `rows()` would then have handed every item the same new, unmarked list. Such a store now stops the item.
- The scan took the `next` of every `for` loop for a change, so 16 forks in `main` that only read a list took 2,974 ms. With that put right they take 297 ms.
- A write to the heap is not the only change. A lambda that is run twice must not have appended to a file, or handed work to a thread whose writes nobody would stop. The patched JDK reports those too.

## A barrier in the middle of a map

A map of tail calls runs in order until its lambda proves slow, and then tries the rest side by side. At that change it used to wait for all the calls made so far. So a map could
stand still behind one long call with nearly all of its items unstarted, and whether it did depended on the clock.

`LostWorkerTest` showed it, by hanging once in CI: 2,000 callers must attach to one call that ends only when they all have. On warm workers 19 runs of 19 passed. On new clusters that
shared four cores, three of five stopped at 1,261 to 1,512 callers, with every worker but one idle. The first guesses were wrong: duplicates after a change of leader, calls postponed for memory, and
work that a stuck worker would not give up. Heap dumps showed empty queues everywhere, and maps of 250 items whose limit had become 3, 4, 5 or 8. Loading classes had made their first lambdas slow.

| Option | Verdict |
| --- | --- |
| Forgive more slow items | It had been done once already. It only makes the barrier rarer, and a lambda that really is slow always meets it. |
| Never leave the order for slowness | It would make `i -> price(build(i))` serial in `build`. |
| Start the trial when the ordered run stops, and wait for both afterwards | Chosen. Tried items change nothing and their output is held back, so an earlier call that throws just discards them. |

`SlowLambdasTest` has lambdas of 100 ms and a first call that waits for a late one, in `main` and in a function.

## What is left

Loggers are exempt, so a lambda that is run again logs again. A tried item can make a call from stale values, and the map waits for it, so a call that never ends for such values would hang it.
A counter that is raised before a call makes the map serial, where 0.1.0 knew that atomic additions commute. Objects that the barrier never marks, such as a captured exception, are not protected.
