# `forget --first-answers` failed an open run that it cut through

**Found by** `bin/faults --seed 669411431`, which failed after the fix of [11.6](11.6-dependants.md): calls of `impure` got an error that named `drop`, where the checker wanted their first value.

**Cause.** The run's `forget` has its cut a second or two into the load. `impure` is a first answer that calls itself. Some parents were saved after the cut and their children before it.
The children were freed, so the parents were refused. The first guess, that a shard had been mended, was wrong.

| Option | Result |
| --- | --- |
| Have the harness's operator answer with `drop --keep` | Tried, and undone. Three calls still failed between the two commands, and it changed the test to suit the product. |
| Have the checker excuse the error | It would be a weaker test. |
| Lower the cut until no newer answer came of a freed one | One old reference value would keep everything since, and a parent that is running is missed. |
| Store each first answer's children | Every call would pay, and a running parent is missed too. |
| Move the cut before every open run | A service that stays connected would keep all first answers for ever. |
| **The same, but only for runs that began less than twice the age ago** | Chosen. An age of `0s` still frees everything. |

**Test.** `DiscardedResultsTest.aForgetOfFirstAnswersDoesNotCutThroughAnOpenRun`, and the fault run, which is unchanged.

**Cost.** Such a `forget` can leave results of up to twice its age. It prints the cut that it used.

**What stays as 11.6 has it.** A first answer is still refused if it came of a freed one from an earlier run, or from the start of a very long one. A fault run whose `--seconds` is long enough for a second `forget` can meet that.
