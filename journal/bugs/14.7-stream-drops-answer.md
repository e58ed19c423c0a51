# A stream printed no answer for a large result

**Found by** a tester, which was a model.

**How it showed.** With 12 MB of doubles and a heap of 160 MB, `call --stream` printed nothing and exited with 0. Python waited for ever.

**Cause.** The line was built outside the `catch`, so an `OutOfMemoryError` only ended its thread.

**Fix.** The request gets that error as its answer. If that fails too, the process exits with 1.

**Test.** `PythonValuesTest.aResultWhoseTextFillsTheHeapIsStillAnswered`.

**Open.** The text is still built whole, so such a result gets an error. `PythonValuesTest.aResultThatFitsTheHeapIsPrinted` is expected to fail.
