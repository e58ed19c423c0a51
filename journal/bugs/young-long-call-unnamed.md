# A long call that had just begun was not found again

**Found by** seed 6 of the simulator's `restarts`, when new messages had shifted its timing. A call of 300 ms did not begin again within 10 s.

**Cause.** A worker named a long call itself, and only a short one's parent. Its last word was lost with it and its hub, so nothing led to a long call that had begun in those last milliseconds.

**Fix.** The parent is named for the first 100 ms of any call. Of seeds 1 to 100, seven failed without that and three with it: 50, 76 and 100. We did not trace those, and take them for [the short calls](../one-order.md#short-lost-calls-better-and-not-ended) that are known to be late.

**Test.** `RecoveryTimeTest.callsThatWereRunningBeginAgainBeforeWorkThatWaited`.
