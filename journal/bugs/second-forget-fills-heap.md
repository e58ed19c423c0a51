# A second `forget` filled a coordinator's heap with first answers

**Found by** a tester (a model), in the build that fixed [1.9](1.9-first-answers-forgotten.md). That fix caused it.

**How it showed.** With 8 million first answers and a heap of 256 MB, the second `forget` stopped the coordinator, and did so again after a restart. All results of earlier releases count as first answers.

**Cause.** A cut goes in steps, whose keys wait in memory, and a step can end only between two milliseconds. Copies were dated by the log's own clock, which stands still in an idle shard. So the first pass gave them all one date, and the second had to take them in one step.

**Fix.** Each entry that keeps something carries its leader's time. Entries of earlier releases carry none, and apply as before.

**Test.** `ForgetTest.keptFirstAnswersAreTakenInStepsTheNextTimeToo`.

**Cost.** None.
