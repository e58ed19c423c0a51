# A fork that nobody joined hid a failure, and its parent was saved without its change

**Found by** an independent tester (a model) at d3a3e587.

**How it showed.** `fork(() -> total[0] += fee(5)); return total[0];` gave and saved 100 for 105, when `fee` was refused or met a passing I/O error.

**Cause.** The fork ran on trial, and its call failed before it came to its write. So it had never been stopped, and counted as a success. Its failure reached the parent only at a `join`.

**Fix.** A tried fork through which a failure has been thrown has not succeeded. The parent starts over and runs it in order, where a failure does fail the parent.

**Test.** `ItemTurnsTest.aForkThatIsNeverJoinedDoesNotHideARefusal` got "100".

**Cost.** The failing call is made twice, and that `fork` runs in order from then on.

**In `main`.** Such a fork kept a refusal for a `join` that never came, so `main` printed 100 too. It cannot start over, so a `KnotworkException` that cuts the lambda short now comes out of `fork` itself.
A program that caught it only around `join` now ends with that error. The refusal of a call that the lambda ends with still waits for the `join`, unless the fork runs under a lock.
`ItemTurnsTest.aForkInMainDoesNotHideARefusalThatCutItsLambdaShort` got "100" without the fix, under a lock too.

**Left.** In `main`, an I/O error from a call is still kept for the `join`, since plain Java could have met it too. [The run fails if that never comes](12.8-unawaited-calls.md).
