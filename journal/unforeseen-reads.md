# Noting static state where it is read

The comparison of [static state](bugs/4.6-static-state-under-run.md) took its list of fields from a search of the bytecode, which had to allow for reflection. Every difference in that list refused the call.
So a wider search refused sound programs, a narrower one gave wrong answers, and each find added an exception. I asked whether run time could decide in its place.

## What a saved result needs

A result is always that of the workers' state, so it is never wrong to save it or to share it between callers. It is only wrong to give it to a top-level caller whose state differs in something that the result owes.
A saved result runs no code, so it must itself say what was read. Caches and initializers keep what they read, so that must cover the program and not the call, as with [the machine's inputs](machine-inputs.md).

| Option | Why not |
| --- | --- |
| Note every field in every result | A stamp holds 123 entries, and a call on Strata can reach thousands of fields. One function's reads would also refuse another's callers. |
| The worker asks the caller when a field is read | A client has no barrier, and `submit` returns at once. By then the state of the call's moment is gone. |
| Send all of the caller's state | A client would digest its whole heap at each call. |
| Run the call again, with the differing fields made to throw | It needs other keys, so a random function would have two answers. |
| **Keep the search for what is foreseen, and note only what runs unforeseen** | Chosen. |

Only the last was built, and the others were rejected by argument.

## What was built

`Foresight` is the code that a routine's calls and declared types lead to. A difference in its fields refuses the call at once, as before, which also keeps a call from running on a setting that `main` never made.
A method that can bring in static state has a check at its entry. If it runs unforeseen, that goes into the program's stamp, and from there into every result and on to each parent. So does the first copy of a large library's object, since its methods have no checks.
A difference in any other field is a `Doubts`, and the call runs. Before its outcome goes to the caller, the search is made again from the methods that were noted.

## What it does not do

The search is not gone. It still bounds which fields the caller takes a digest of, for the second and third reasons in the table. So the exception for classes that use a `Cluster` stays.
The lists of caches, seeds and offsets stay too. They say what may differ in a field that really is read, which no way of noting reads can tell.

Notes are for the whole program on a worker, so one function's reflection can have another refused, if both could lead to the field. That is never more than was refused before.
A call that loops for ever on a field that it reads unforeseen now hangs, where it was refused.

## Mistakes

- An initializer's check came before the barrier knew that an initializer was running. So every one counted as unforeseen, and both bugs stayed. Initializers now have no note.
- Since the guess at what reflection may run no longer refuses a call by itself, I widened it to methods that are not public. `ClientTest` then failed, because something in the wider list changed during a `map`, which is still refused. I took that back, so a field that only such a method reads, when a library calls it, is still not compared.
- `Cluster.map` let one compared call vouch for the others. With doubts, a call vouches only for its own reads, so that one call is now compared strictly.

## Cost

A worker makes one more small search for each function. A method that reads a static field has a second table look-up at its entry. A program that copies a large library's objects, or reads static state in a parallel stream,
has a stamp on each result, of 12 bytes and 2 more for each noted method. With over 123 notes, results are shared only between equal environments. None of this was timed.
