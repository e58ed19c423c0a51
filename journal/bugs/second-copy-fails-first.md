# A second copy's failure reached the caller although the first copy succeeded

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** an independent tester (a model), with `bin/faults users`.

**How it showed.** A call's first copy ran on a limping worker, and its second threw an `IOException` elsewhere. The first returned a value, and a second later the caller got the exception. Asking again gave the value.

**Cause,** from reading the code. The sick worker named only the calls on its slots. Between the end of a body and the saving of its result the call was not named, so the control leader let the failure stand.

**Fix.** `Copies` also names the calls whose results are being saved, and their parents. It names each in one more report, half a second later, since the result reaches the other worker by another way than the ruling.
A parent that then waits longer than that for a slot still does not count.

**Test.** `RetriesTest.aFirstCopyAndItsParentsAreNamedUntilItsResultIsSaved`. The test before it now expects the further report.
