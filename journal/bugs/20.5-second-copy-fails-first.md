# One call showed a failure and a value

**Found by** a tester, which was a model.

**How it showed.** A limping worker's copy of a call had returned a large value. The second copy threw, and its caller got that, while the next caller got the value.

**Cause.** A failure is withheld while a sick worker says that it runs the call. There were two gaps.

1. The worker named only the calls on its slots, and storing a result takes no slot.
2. The control leader forgot a worker's word after 4 seconds. The worker was still connected, but in a trace of the case its words came 3, 1.5 and 8 seconds apart while it stored 8 MB. The failure was let stand in the last gap, 4 seconds before the value was saved.

**What failed.** The first fix closed only the first gap, and the case still showed the bug. Our next guess, from reading, was that the worker stopped naming the call too soon. The trace showed that it named the call and its parents to the end.

**Fix.** The worker also names the calls that have returned and are not yet saved. Naming every call that it holds would have let a hung worker's queue hold failures back for good.
A word that names calls now holds while its worker is connected, for up to a minute without another. Each call is also named in one more report, since the value reaches the second copy by another way than the ruling. We have not seen that race.

**Cost.** A second copy's failure comes half a second later, and up to a minute later if the first copy's worker stays connected and says nothing.

**Limit.** A worker that is given up for lost may yet return with a value. The caller has then had a failure of circumstance, which is never saved, and the next caller gets the value. To wait for such a worker would break the promise that every call finishes.

**Tests.** `RetriesTest.itAlsoNamesACallUntilItsResultIsSaved` and `SickNodeScenarioTest.itAlsoWaitsWhileThatWorkerIsConnectedAndItsNextWordIsLate`. Two tests of `RetriesTest` now expect the further report.
