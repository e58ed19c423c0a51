# 6.9 `--verify` and `replay` passed what differs

**Found by** independent testers, which were models, at ca269c89.

**How it showed.** `--verify` passed a function that read the clock, if its result's `toString` threw or the number was in an exception's field.

**Cause.** The text was made inside the same `try` as the body, and exceptions were compared by class and message.

**Fix.** The text is made only for the report. The fields that the program's classes give an exception are compared by their encodings. Causes are not compared.

**Test.** `AnalystToolsTest.verifyComparesAnExceptionsFields`. It was not run on the old code.

**Still open.** A `.call` file keeps neither the layout of its classes nor `main`'s defaults, so `replay` can misread it. No fix was tried, for lack of time.
