# A night that was held back passed for a small run

**Found by** reading the samples of a hub and its workers during a stall of the whole night.

**How it showed.** For 9 s a hub sent 7,000 packets a second with 1 MB in them. One of its workers sent three times as many packets as at full speed, in waves 2 s apart. We infer the cause from that period.

**Cause.** A run was large only while it sent much. One whose hub held its bulk sent nothing, so after a second its messages were hurried, up to 2,000 a second on each worker.
They passed the hold that was to relieve the slow shard, each in a frame of its own, and drew on the account of frames that is kept for small calls.

**Fix.** A run that has become large stays so while it has over 64 calls under way for each slot (`Hurry`). What that gains was not measured.

**Test.** `HurryTest.aLargeRunStaysSoWhileItsCallsWaitForAShardAndItCanSendNothing`.
