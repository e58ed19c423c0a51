# 12.7: a first answer left its worker's variable for other functions

**Found by** a tester, which was a model. A first answer filled a lazy field or a `@Cache` from a variable that only the worker had. An ordinary function then saved that value, where plain Java gives null.

**Cause.** Such a read did not count as a read of the outside, so the guard let it be kept. Writes to a `@Cache` are not guarded at all.

**Fix.** It counts as one, so the lazy field is refused. The read itself is refused while a method that names a `@Cache` field is under way.

**Rejected.** To refuse every call that both reads such a variable and uses any cache. A worker's secret beside Jackson would do that.

**Test.** `OneFirstAnswerTest.aVariableThatOnlyTheWorkerHasIsNotKept`.

**Cost.** Each such read walks the stack twice. A method that reads one and uses an unrelated `@Cache` must be split.
