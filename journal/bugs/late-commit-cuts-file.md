# A woken copy's result cut short its successor's file

**Found by** a tester, which was a model, first by chance under a random load.

**How it showed.** A call had written 60 rows when its worker was paused or cut off. A second copy emptied the file and began again. The first came back and committed, which stopped the second. The run ended well, and the file had 9 rows for good.

**Cause.** Writes needed a [tenure](../tenure.md), but a commit was taken from anybody.

| Option | Verdict |
| --- | --- |
| Check the tenure at the body's end | Built first. A fault can fall between that and the commit, and a body that throws passed it by. |
| Let the successor run to its end | Callers would meanwhile read half a file. |
| Hold back a plain commit at the shard | Its hub counts the key as done, so nobody would write the file again if the successor died. |
| **Send the value with the last `Confirm`** | Chosen. |

**Fix.** The shard saves such a value only from the actor that it confirmed last, and confirms nobody afterwards. Until then the attempt has not ended, so a client's lambda gives no answer either. If it regains its claim after another copy, or under a new leader, it runs again.

**Tests.** `LateCopiesTest.aWokenCopysOutcomeDoesNotCutShortItsSuccessorsFile` and `KeyScenarioTest.onlyTheLastActorToBeConfirmedHasItsValueSaved`.

**Cost.** The protocol changes. A client's lambda that has acted waits for one commit. A call that has acted runs again if its shard changes leader as it ends, and its value is dropped if it was cancelled.

**Left,** by reasoning. A hub keeps no copy of such a value, so a census sees its content only through the worker until the shard has it. A copy that takes a path with no change needs no tenure, and its result still stops one that is writing.
