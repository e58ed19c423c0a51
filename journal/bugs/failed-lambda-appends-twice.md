# A lambda that appends and fails repeats its line

**Found by** a tester, which was a model. A report had its last row twice, beside the lambda's error.

**Cause,** by reading. A retry on another worker, or alone, does not ask `RepeatCheck.objectToRerun`.

**Open.** No fix was tried. Such a failure could stand at once. The README lists it under 11.3, whose test shows another case.
