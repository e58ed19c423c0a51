# 7.5: waiting parents filled a heap, or were never resumed

**Found by** an independent tester (a model) at ca269c89, in four cases. Items C10, C22 and G33 come from our own journal.

**How it showed.** 600 parents that waited once with nothing and again with 4 MB restarted their worker. A chain of 140 calls of 4 MB once had no end. One run's postponed calls, which only a second run still wanted, never began.
Three chains of 12,000 stood still beside one slow call.

**Causes.**

- Memory was checked only before a body began.
- Which postponed call to begin without room was a guess, made when the call was postponed. A wrong guess waited for a delay that doubled at each link. A right one could be repeated without end: under a root that held 64 KB, every
  call counted as needed by a holder, and one after another was forced while the true holders waited for a slow call on another worker.
- A run that had only postponed calls counted as empty, and got no turn.
- A step that lasted counted as the one deep chain that may grow.

Reading for the same mistake found three more. What a thread had allocated before a sleep or a lock was forgotten. A thread that waited for a lock counted as holding nothing. And each `map` learned its lambdas' size alone, so 400 small maps all began theirs.

**Fix.** A function now also has a figure for how much its threads grow from one wait to the next. A thread that is about to go on, or to begin a lambda, waits until there is room for that (`Pause`). It keeps its claim, since it has begun.
The fattest go on first. While memory is short the figures fade slowly, or a few thin calls would let each fat one in.

The guess is gone. `DueWork` already followed the calls that plain Java would be in, across workers, to give them a slot. Those calls now never wait for memory either. And while anything does wait, the deepest holder counts as due too.
So one holder always ends, in the memory that plain Java would need for it, and then the next. Nothing is forced while that holder waits for a call that is running.
A timer is left for one thing that the scheduler cannot see, which is a thread that waits for a future or a permit whose owner waits for memory.

**Options that lost.** Forcing whenever nothing moves was the old rule, and one endless item that is never reached defeats it. Following only the run's own due call is enough to finish, but takes a tenth of a second for each step.
A figure for each wait in a body would be misled by cached results, which skip waits.

**Tests.** `HogTest.parentsOfSlowCallsRunOnceWheneverTheyGrow`, on a heap of 256 MB. Without the fix, `late` failed with "ran out of memory, even when it was run alone", and `gradual` and `forks` restarted the worker.
`chain` was once still running after 5 minutes and once passed, so like its case it shows little. `PostponedTest` has each rule on a clock of its own, but was written against the new rules and never ran on the old.
The cluster test first compared with plain Java, which slept for each of 400 callers, so the sums are now written out.

**T11.** The `parents` shape passed with admission taken out, because its callees were so quick that parents never piled up. A callee of 1.5 seconds was not enough either, since one slot allocated too few tables in that time.
With one of 5 seconds and no admission, `parents` ran 401 bodies for 400 calls and `sleepers` 402, so both fail. A slow machine can make them miss a fault, but cannot fail them.

**Cost.** Parents that grow run fewer at a time once a third of the heap is in use, and garbage counts until a collection. A worker that is short of memory may name one call a second to the whole cluster.

## What the next tester found

A new tester (a model) got past the fix in three ways, at 73fdd054. Each is now a shape of `HogTest`, and each ran out of memory and ran bodies again without its fix.

- **`content`, 415 bodies for 400.** All parents passed the check while nothing was known, waited for a `Ref`'s content, and then grew. A thread that has had to wait now looks for room again when `Ref.get` returns, and after `unlock` or a map's `compute`.
  It does not after `synchronized`, which is counted before the monitor is free. Checking every woken thread at its slot would cover all, but could hold up the next owner of one of the JDK's own locks.
- **`loader`, 434 for 400.** Parents grew and then waited for a cache's plain loader. That counted their memory but taught the function nothing, on purpose, lest a leaf's garbage hold back other leaves. It now teaches up to 1 MB, which is enough to make the check apply.
- **`results`, 102 for 100.** Results of 96 KB piled up behind each map's slow item, and no thread had allocated them. Those of 1 KB or more now count against the budget until their map ends. A map whose results exceed a third of the heap goes on one item at a time.

The same tester saw a worker end for good, because reflection had wrapped its `OutOfMemoryError`, which then passed for a fault of the worker's. `Restart` now looks along the causes (`RestartTest`, which was not run on the old code).

## In a child process

After a crash the same parents run in a child process, which had no check at all. 800 of them ended 11 children, and the child that runs "one at a time" kept all those that waited, so the next to allocate could be blamed.
The shared child now pauses threads as the worker does, before a body begins too, and the worker tells it which attempts are due. In the solo child, a call that runs out of memory beside waiting ones goes first in another before it is blamed.
Its own callers do not count as such, or an endless recursion with large frames would end a child for every few levels. `ChildMemoryTest` crashes the worker under 300 parents, and without the fix its children ran out of memory. The second try has no test of its own.

## Sleepers that wait for a call (G33)

Forty calls waited for one cache entry, by sleeping in a loop or by `Object.wait` with a long limit. They took every slot and reserve, and the entry's owner never got one for its callee. `TimedWaitTest` had no end in 30 seconds, either way.
`Object.wait` now gives its slot back. So does a repeated sleep in a call that has used a cache, while all slots are stuck. Any other sleep still stands for work, since a cache is the only way in which one call can wait for another unseen.

With a short limit the wait runs out, which is a passing fault and spoils the program's copy. The error that stops such a body was taken for its own, so the caller was told "The call was cancelled". It now hears of the wait.

## Other runs beside a full heap (C10)

Not reproduced. Beside 70,000 waiting parents on a heap of 300 MB, the slowest of 60 chains of ten calls of another run took 0.5 seconds at ca269c89, and 0.3 now. The doubling delay could explain the 22 seconds that were once seen, and it is gone, but that is unproven.

## Many runs of long calls (C22)

Reproduced, and open: with one slot, an eighth run gets none while seven runs' calls last (`KnownSharesBugTest`). We worked out two fixes and built neither.
Reserves without a limit would let a hundred shell callers run a hundred calls on four slots, which trades a wait for a full heap. Taking turns on the reserves needs the stop checks, which discard every program's compiled code each time that they are turned on.
Early work now [gives way](unreached-calls-take-all-slots.md) like that, so only calls that are due can shut a run out. We did not extend it to those. A run of many short calls would turn the checks on for each of them, for as long as the long calls last.

We later tried it, by letting `GivingWay` ask due calls too, and the eighth run did begin. We took it out again, on reasoning and not on a measurement. A call that gives way keeps its memory, so nothing would bound the calls that have begun, as with reserves without a limit.
The long calls would also take turns every 3 seconds, and lose their compiled code each time. A sound fix must first know how much memory a call that has not begun will need.

## Still open

A loop that polls a cache without sleeping keeps its slot. Parents that all grow just after a future or a `synchronized` block are checked only at their next call. Results that plain loops have foreseen are bounded for each parent, and not for all together.
A thread that holds a lock is never paused, since others may wait for that lock, so parents that grow late under locks of their own can still fill a heap. `KnownWaitingBugsTest` shows that, and the same after a future. Results that have arrived for paused threads stay in memory, at up to 256 KB each.
