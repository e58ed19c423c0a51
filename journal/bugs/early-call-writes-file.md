# Looking ahead ran a function's file operations before their turn

**Found by** two independent testers (models) at d3a3e587, as `early-call-writes-file`, `early-call-past-throw-writes` and `early-call-misses-parents-file`.

**How it showed.** In `value(); deleteIfExists(out); report(out);` the report was written during `value`, and then deleted. In `validate(); publish(file);` the file was replaced although `validate` threw.
A callee said that its parent's file was absent, before the parent had come to write it.

**Cause.** The [fix of 3.3](3.3-past-a-throw.md) held back only calls that can *read* a file, which are those that reach a first answer. But any function may write a file, or ask whether one exists.

**Fix.** Looking ahead starts no call whose authors' code, or that of its callees, names a method that opens, takes or gives a file (`FileUsers`). `run` says so, as for any serial loop.

**Tests.** `FilesInOrderTest.aCallDoesNotWriteItsFileBeforeItsTurn` left `[invalid]` for `[report]`, in `main` and in a function.
Two older tests showed that loops are parallel by having one call wait for a file that a later call writes, which is this bug. They ask the same as before, but now meet through a library.

**Cost.** A plain loop over such a function runs one call at a time, even if the function only appends to a log. A `map` of it is still parallel.

## What is open

The search through bytecode is a guess, and a check at run time would be better: hold a call at its first change of a file until it is due. That needs a worker to know at once whether a whole chain of callers is due,
which 3.3 also lacks. So two forms are left (`KnownInputBugsTest.aLibraryWritesNoFileBeforeItsTurn`):

- A library that is given a file's name as a string can still write it early.
- The call in which a `map`'s item ends still runs beside those of earlier items, so its file is written even if one of them throws.

We looked at this again, and wrote no code. Extending the search to libraries would make a loop serial if any library method that it can reach opens a file, as one that loads its settings does.
Failing an early call at its first change of a file needs "early" to travel with every task and to be withdrawn when the call falls due, which is the change of protocol that 3.3 lacks.

## The library's write

That form is closed, since [a call now knows when it is ahead of its turn](../calls-out-of-turn.md) (`OutOfTurnTest.aLibraryWritesNoFileBeforeItsTurn`).

## Why the program's own writes stay open

Take two maps whose calls each append to a log and then work. In one the first call throws at its end, and in the other it does not. Until then they do exactly the same.
So a rule that keeps the later lines out of the first log makes the second map serial, or refuses it. But the second is the program by which the recovery of lost calls is measured, and it must stay parallel.
The released manual allows both halves: a function may write a file, and the calls of later items may have run.

Holding all writes but appends was weighed. It would make every map that exports a file for each item serial, and still leave the appends. Replacing the item's exception by an error would not undo the write.
`FilesInOrderTest.anItemsCallWritesNoFilePastAnItemThatThrows` is expected to fail.

A library's *question* in a fork is open too. Holding it would end the run of any `main` whose forked library looks for its settings. Having a parent join all its forks before it changes a file would fix it, and was not built.

So are a library's writes in a class initializer, on a thread that the call has started, or in native code (`OutOfTurnTest.norDoesItsThreadOrItsInitializer` shows the first two).
An initializer that is stopped leaves its class unusable, nothing says for which call a pool's thread works, and native code reports nothing. Stopping a call before each of those would make every map over a parallel stream or a native library serial.

## Closed: every change but a log's line needs its turn

| Form | Now |
| --- | --- |
| The authors' own code writes, makes, removes, moves, copies or touches a file ahead of its turn | It is stopped, as a library's was. Copies, symbolic links and attributes had no report at all. |
| A fork that handles files counted as in its turn, beside other forks and later calls | Every fork's call is ahead, and so is a call beside such a fork. A function starts over and runs the fork in order. `main` cannot, so it runs a fork in order if its code shows a change, and otherwise ends with an error. |
| A fork's library sees its parent's later change | The parent joins a fork that can reach a library's test of a file before any effect. Its reads do not wait, or a loop that reads a file and forks would be serial. |
| An initializer or another thread changes a file | It is refused, ahead or not. Stopping the initializer and loading the program afresh was weighed, but it would still write once on each worker. |

**Tests.** `FilesInOrderTest.anItemsCallWritesNoFilePastAnItemThatThrows` now replaces its file where it appended, and `OutOfTurnTest.norMayItsThreadOrItsInitializer` asks for the refusals. Both were expected failures.
`theLastCallOfAMapOrOfSeveralForksWritesLast` and `aForksLibraryDoesNotSeeALaterChange` are new. Four test programs made parallel calls meet by making a file, and now append to one.

**Cost.** A map that exports a file for each item is serial, and some of its items compute twice. It was not timed.

### What has no fix

**Appends.** The two maps above do the same until the first call ends. The one that does not throw must stay parallel, and its lines must be on disk while its calls run, because killed calls are found by them. So lines cannot be held, buffered or refused,
and in the map that throws they are already written. Taking them out would cut a file that others are reading and writing. The manual says that a log shows what has run.

**Native code** makes its system calls with no report. To stop it, every native call would need its turn or be refused, and maps over a native pricing library are among the programs that must stay parallel. The same sentence of the manual covers it.
