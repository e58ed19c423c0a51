# Simulating the cluster

## The problem

The hub and the leaders had scenario tests with made-up workers, and the worker's scheduler had no test below a real
cluster. A hang that needs three faults in one second would be met rarely there, and never twice.

## Choices

- **Scripts, not threads.** A body is a list of steps, run with callbacks on the simulator's one thread. Virtual threads
  under a seeded scheduler would have covered `Branches` and `Slots` too, but those read the real clock. This was not
  tried. The price is a second, small version of both, which must follow the real ones.
- **A model of Raft, not Ratis**, which has its own threads and timers. The model keeps what the layers above can
  observe: stale leaders, entries in doubt, and the same member winning two terms in a row. That last one found a bug.
- **Real encoding.** Every message goes through `Wire`, which also gives the bytes for the history's digest.
- **A value is a hash of its callees' values and a random number.** The checker recomputes it from the committed log, so
  it needs no reference run, and a rerun that anybody sees is caught where it is first used.
- **Each seed leaves kinds of fault and of call out**, so that the rare kinds get seeds in which they dominate.

On a busy machine, one core played about 7 `chaos` seeds a second.

## What it found

No seed ever gave a wrong or a second value. Every fault was one of liveness.

| Hazard | Effect | How it was found |
| --- | --- | --- |
| A trial process lent its suspects back to its parent | No progress for over 10 s | 2 seeds in 400 |
| A trial process with a full budget never started the suspect that its frames awaited | Deadlock | 1 in 600 |
| A hub woke from a pause and said Open, then Close, for a client that had moved | The client was never answered | 1 in 1,400 |
| A cycle was broken at a lock holder whose thread was inside the callee | Deadlock, with no edge left to report | 1 in 1,400 |
| A claim went unanswered across a change of leader, on a worker with a full budget | Deadlock | 1 in 1,500 |
| A Demand crossed the start of a new term on the same link | No more calls were dealt | 1 in 1,200 |
| A lent call came back to its lender as a task | It waited out the loan | Reading the first trace |
| An old link to the same hub said Open late | The client was never answered | Reading the third |

The quick set of 60 seeds would be unlikely to find any of them. It guards against gross mistakes. After a change to
the protocol or the scheduler, play a few thousand.

## Wrong guesses

- Nine of the first 400 seeds did not finish or drain in 300 s, and looked like a fault in finding cycles. Their bodies
  caught the cycle's error and carried on. A failure is not saved, so each path through the shared graph ran into the
  cycle again and paid a second or more: 57,991 executions of 1,656 calls in one seed. For a while programs with cycles were
  simply not allowed to catch, which hid the cost. Making a body fail at its next call after any failure would turn a loop that retries
  into an endless one. Retrying a cycle is endless anyway, so now that one failure sticks to the body that saw it. With catching back,
  1 of 600 seeds had overrun 600 s for this reason, and none did after.
- Two reports of a call without a holder were the checker's. In one the holder was only delayed. The other went away
  when the checker stopped carrying claims over from a closed link.
- `fill` first used a tree of 50^5 calls. Its inner calls cost nothing, so 800 workers opened them faster than one
  thread could simulate.

## Forgetting and mending

A hub that [lost its dealt calls at a mending](bugs/mending-loses-dealt-calls.md) showed only on real processes, 3 times in 16.

- **The real store, not a model.** `Forget` reads the log and the index, so a model would have repeated the logic under test. Each leader's term gets a `ResultStore` in a temporary folder,
  too empty to merge on another thread. Only these two scenarios pay for it, at about a quarter of a second a seed.
- **No threads.** `Forgetting` and `Mending` block. The scenario calls them itself, and each wait lets simulated time pass. So two never overlap, though one may stop before any order.
- **A random script is a first answer, and the rest may be forgotten.** Every key must then keep one value for good, which the oracle already checks.

| Planted bug | Seeds that fail, of 10 |
| --- | --- |
| The hub keeps its control link when it starts over | 9 of `mending` |
| The census drops the names that workers report | 10 of `forgetting` |

Without a plant, 200 seeds of each passed, so they found no new bug.
