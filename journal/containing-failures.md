# Containing one bad call

## The problem

A trial program prices 2,000 trades, one of them bad, inside `catch (Throwable)`. Plain Java priced 1,999 after an overflow or a full heap.
A cluster failed the run, since a failure of circumstance taints whoever sees it: another try might not meet it, so a fallback must not be saved.
`Knotwork.contain` has to let the night go on, and still give one answer, and never mistake a lost machine for a bad trade.

## What was chosen

| Part | How | What it reuses |
| --- | --- | --- |
| One answer | A step `CONTAINING`, with a key of its own, asks for the function and saves its value or the reason. The shard's first value wins. | The steps of first answers |
| Proof | Beneath that step, routines have a `Watch` in their names and their usual keys. A watched attempt that meets a harm is begun again in the solo child, and only there does it end in `CRASHED`. | The retry after a full heap |
| Lost machines, cancels | Nothing: they give no outcome of that kind. | |
| Keeping | A proven harm is saved without the mark of a recomputable result, and with origins. A saved exception stays recomputable. | `forget --first-answers` ends its parents |
| Listing | The call is stored as content, which its outcome names. Its key goes up in footnotes, 1,000 at most. | Footnotes, `replay` |
| Time | The samples of the call limit, capped by the carrier's CPU clock. In the child, a sample inside Knotwork's own code counts nothing. | `LongCalls` |

A lambda that only fetches one call's arguments gets the deferring variant that `map` uses, so `pv(trades.get(i))` is keyed by the trade and not by the list.
Any other supplier is a function of what it has captured.

## Options that were not built

- **Always the lambda as the function.** It is uniform, but the key would hold the whole list and the lambda's number, and two lines that contain the same call could disagree.
- **Only the calls that the lambda makes.** An overflow or an endless loop in a plain helper would escape, with a `Duration` that does nothing.
- **Running the body under the containing key.** It saves a call, but a plain and a contained call would not share a result.
- **Timing the wait in the containing step.** Queues and parallel callees make that time meaningless. So the limit travels down in names, which stolen tasks and children get for nothing.
- **Keeping every success for good.** That would close the last gap, in which a success is forgotten and then fails. It would also make 80 million results a night unforgettable.

## What went wrong

- **Looking ahead started the plain function.** The interpreter completes a `TailCall` at each return, before `contain` saw it. All tests passed, since the contained call then found the result.
  The new profile showed it: a call had 4.9 s of its own inside a step of 3.7 s. An early call had no limit, and the overflow ran three times.
- **A swallowed overflow was kept as a failure,** where plain Java gives the fallback. A review by another model found it. It is now refused. To tell which handlers plain Java would run, a watched caller gets a real
  `StackOverflowError` for its callee's, so `catch (Exception e)` no longer sees one. A caught `OutOfMemoryError` [took more](#a-full-heap-that-is-caught).
- **A getter that a subclass overrides** ran in the caller, outside the containment. The same review found it.
- **An inner `contain` lifted the outer one's limit,** and the run hung. The inner key cannot depend on that limit, so it now travels beside it, and the inner step passes such a failure up unsaved.
- An `AssertionError` from a function that had used a listed class is a failure of circumstance, so it is not contained.

## Figures

The trial program on two workers of two slots, all on three cores, with `--call-limit 3s`. Times are whole commands.

| Defect | Priced | Time |
| --- | --- | --- |
| None, first run | 2,000 | 7 s |
| Exception, assertion | 1,999 | 5 s each |
| Overflow, memory | 1,999 | 7 s each |
| Endless loop | 1,999 | 14 s |

Testers later found that too much counted as proof, and for too many. See [proving a harm](proving-a-harm.md).

## What stands in the way

- Each contained call costs a second call, with a parked thread. That was not timed against a plain call.
- Trials go one at a time on each worker. One endless trade under 2,000 scenarios costs twice its limit for each scenario, so contain the trade and not each scenario.
- A limited call that joins another run's unlimited attempt waits for as long as that does. The call limit has the same gap.

## A full heap that is caught

The child halted at the first handler that saw an `OutOfMemoryError`, since the memory may never come back. But a `finally` is a handler too, so that said nothing of whether the function would go on. One that did was given as failed.

| Option | Verdict |
| --- | --- |
| Save the fallback | It depends on the heap's size, like any fallback from a failure of circumstance. |
| Refuse if the stack has a handler for `Error` | Each `try` with resources has one, and so has a handler that logs and throws again. |
| Let the body end, and send its outcome | That takes memory, and threads of the child that may have died of the same error. |
| **Let the body end, and halt with one of two statuses** | Chosen (`HeapTrial`). A reserve of 2 MB is let go at the error, for the hooks in the handlers. |

When the heap fills bit by bit, the child's own loop can get the error first, or give up on the collector. The halt then waits up to 5 s outside pauses, and the function is thrown the error at its next loop.
A function that passes no loop in that time, as inside a sort, is still taken to have failed. We did not try to make that happen.

`ContainedHeapTest` has seven ways to catch the error, which are refused, and five to let it pass. Only the first way was seen to fail before, as the known bug's test.

## Failures that pass through a cache

One call puts a contained failure's fallback into a cache, and another reads it there. A later run that used only the reader's saved result listed nothing. We saw that with two forms of a `@Cache` map.

| Option | Verdict |
| --- | --- |
| Follow the value | A fallback is often a bare `0`, and the barrier does not watch a vouched cache. |
| Let only its own run use the reader's result | Exact, but one bad trade would make the next night compute every user of a cache again. |
| **List it for every later user of a cache in that copy of the program, and say that the list may not be exact** | Chosen (`CachedFailures`). About 16 are kept, since each is saved with each such result. |

A checked Guava or Caffeine cache counts only what its loader was given, and only for calls that hit an entry. A library's other caches count for nothing, or any parent that used Strata would pass its failures on to every result.
