# A helper with a long loop makes forks in `main` run one at a time

**Open.** **Found by** a tester (a model) who was set on the fixes of part 3, which caused it. The answers are right.

**How it shows.** Twelve forks of 100 ms, whose arguments came from a loop of 400,000 steps, took 1.5 to 1.9 seconds. At ca269c89 they took 0.14 to 0.47. The notice blames an earlier result, which is untrue.

**Cause,** as inferred and not traced. A fork in `main` now runs in place, and is parallel only through looking ahead. That now interprets such a helper, and uses up its million steps.
The fix stays, since the bugs that it ended gave wrong answers.

**Test.** `KnownProgramBugsTest.forksInMainAreParallelWhateverTheirArgumentsCost`.
