# An endless recursion can take minutes to fail

**Found by** CI, three times: twice for a function that maps itself over two items for ever (`bushy`), and once for a plain chain (`deep`). Each was still running after five minutes,
on three workers with two slots and 256 MB each. On four cores with the JIT flags for few cores, `bushy` did the same at the first try.

## Causes

1. **The budget was three times too large.** A waiting parent counted for 3 KB with its requests. A histogram of a stuck worker showed 27,729 parents in 232 MB, or 7.6 KB each, of which 5.3 KB was the stack.
   So a budget of a third of the heap filled all of it.
2. **Each worker grew a chain of its own beyond its budget.** One chain of 21,000 such parents takes 160 MB, and the collector can use only about 200 MB of such a heap.
3. **A thrashing worker was not replaced.** The check ran on the scheduler's thread, which needs memory. Two workers collected garbage for four minutes with no restart, so later runs lost them too.
4. **`DueWork` followed the whole due chain ten times a second,** and timed that from the start of a walk. It was 79 of the scheduler's 122 samples on free cores. On a starved core a walk can outlast the pause,
   and the chain then gains a level for each walk. This and the third are the likely reasons for `deep`, but CI kept no logs.
5. **The depth error could turn into "The call was abandoned".** A parent that is failed in the scheduler releases its other calls, and that release failed the parent with its own outcome. It showed once in twenty runs, after the others were fixed.

By reading, overdue loans were claimed whatever the budget, and a parent that had met the depth limit needed room for its queued calls to fail. We saw neither matter.

## Options

Single runs on four cores, with a client's start of about three seconds included.

| Option | Result |
| --- | --- |
| Measure the stacks, and let one chain grow on each worker | 23 s and 82,000 executions, but the second run lost all three workers with 199 MB live |
| Smaller stacks, by less inlining in unoptimized code | 4.3 KB with `C1MaxInlineSize=6`, and 3.9 KB with none at all, which is too little gain |
| Take back all loans once a recursion seems endless | It would run a sound program's calls twice. Not built. |
| A lower depth limit | It would refuse chains that fit today. Not built. |
| **Also let only the due chain grow in the whole cluster, and move it on from a full worker** | 18 to 31 s and 35,000 executions. In twenty runs of each program, no full collection left more than 114 MB. |

We had guessed that shrinking the frames would do, and that `deep` only suffered from what `bushy` left behind.

## The fix

- A slot measures the stack at one wait in 61, and a body counts for 2.5 KB and its run's usual stack.
- A *stretch* is an eighth of the budget, and from 1,000 to 20,000 calls. After one stretch of calls have begun in a deep recursion while none ended, a worker lets one chain grow, also through a `map`.
  After three, only the due chain grows. Any other gains a level when nothing has begun for 20 ms, since it may hold a lock that the due one needs.
- The due chain is always admitted. Beyond the budget, its next call is scattered twice in each stretch, so that it comes to use the other workers' memory. If it fills a heap all the same, it fails with an error that says so.
- Overdue loans wait for memory, except the one that a parent needs next.
- The pause between walks begins after a walk, and grows with the chain up to a second.
- A thread that never allocates watches the collector, and halts the JVM if describing a failure takes two seconds.

## Cost and limits

- `bushy` on a single worker of 256 MB gets the error for a full heap, at about 15,600 levels in unoptimized code, and not the depth error.
- Sound chains that are each longer than three stretches now take turns across workers too. That is about 4,000 levels at 256 MB, and 30,000 at 2 GB.
- A budget holds fewer waiting parents than it seemed to. Each call costs a few more counters. We timed neither on the stress model.
- With the whole cluster on one core, `bushy` takes 57 s and `deep` 25 s. With a ninth of a core for each process, `deep` had not ended after 220 s, of which about 100 passed before the chain began.

**Tests.** `CallBudgetTest` has the first, second and fourth cause and the two from reading, `RestartTest` the third, and `CallsTest` the fifth. Each fails with its fix taken out. `BadProgramTest` is strict again.
