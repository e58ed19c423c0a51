# A helper with a long loop made forks in `main` run one at a time

**Found by** a tester (a model) who was set on the fixes of part 3, which caused it. The answers were right.

**How it showed.** Twelve forks of 100 ms, whose arguments came from a loop of 400,000 steps, took 1.5 to 1.9 seconds. At ca269c89 they took 0.14 to 0.47. The notice blamed an earlier result, which was untrue.

**Cause.** Looking ahead used to call a numeric helper for real, and hung if that never ended for an input which the program would have rejected ([3.6](3.6-unreached-work.md)). That fix had it interpret every helper with a loop, which used up its million steps.

**Fix.** Such a helper is called for real again, under a `TimeLimit` of a second. Its loops already have the checks by which a cancelled call is stopped. A microsecond of it counts as one step.
A helper that has no checks, as a very long one or a recursion through several methods, is still interpreted. The notice now names the work between the calls.

**Test.** `ItemTurnsTest.callsAreParallelIfTheirArgumentsComeFromALongLoop` replaces the expected failure. `RunningAheadTest`'s `helper` guards the other side.

**Cost.** A helper that never ends costs its thread a second, once, and the JIT compiles the program's loops again.
