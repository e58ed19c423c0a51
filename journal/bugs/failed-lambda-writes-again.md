# A lambda wrote its file again after its client had its error

**Found by** the model that fixed [the same for a value](answered-lambda-writes-again.md), by reasoning. A paused worker's copy shows it too.

**Cause.** A failure was not saved under the ticket's key, so a later copy got the tenure.

**Fix.** It is saved like a value, before anybody is answered. If another worker may have to try, the worker first asks the control leader whether the failure would stand, and saves it only then.

| Rejected | Fault |
| --- | --- |
| To save every such failure at once | A lambda that misses a file on one worker would no longer be tried on another. |
| To answer only once the control log has the call's end | It does not stop a copy that has already been dealt. |

**Test.** `LateCopiesTest.aLambdaWritesNoMoreOnceItsClientHasItsFailure`.

**Cost.** Such a failure waits for one commit, and perhaps one round trip.

**Left,** under 11.3. A `@Knot` function's failure cannot be saved, since the next call must run it again. Nor is a lambda's, if the worker that was to try it next goes just after the question, or its last copy fails before any change.
