# A stream printed no answer for a large result

**Found by** a tester, which was a model.

**How it showed.** With 12 MB of doubles and a heap of 160 MB, `call --stream` printed nothing and exited with 0. Python waited for ever.

**Cause.** The line was built outside the `catch`, so an `OutOfMemoryError` only ended its thread.

**Fix.** The request gets that error as its answer. If that fails too, the process exits with 1.

**Test.** `PythonValuesTest.aResultWhoseTextFillsTheHeapIsStillAnswered`.

## That result should have fitted

**Cause.** Its text of 29 MB was held up to five times: in a growing buffer, and again as the answer's line was made of it, partly at two bytes a character.

**Fix.** The text is gathered in pieces and joined once, and the line is printed in parts. It needs twice the text.

**Not chosen.** To print while walking the value needs no room, but an error would leave half a line.

**Test.** `PythonValuesTest.aResultThatFitsTheHeapIsPrinted`. The first test now has a text of 120 MB, and requires the error.
