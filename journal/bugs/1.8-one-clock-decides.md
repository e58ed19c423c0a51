# 1.8: one machine's clock decided what was forgotten

**Found by** an independent tester (a model) at ca269c89.

**How it showed.** Under `retain 7d`, one coordinator came back with its clock 30 days ahead, and all results of the last minute were dropped.
A leader that saved one result while 300 days ahead made `forget` free nothing for 300 days. A rule that failed showed only in a log, and an `Error` ended it for good.

**Cause.** A shard's leader dated each entry by its own clock, and dates never fall along a log. The cut was the earliest of the leaders' clocks, which is one clock when one machine leads.

**Fix.** Each coordinator reads its peers' clocks every 20 seconds, and carries each reading forward by its monotonic clock (`MajorityClock`). Results are dated by a time that a majority have not passed,
and cut by one that a majority have reached. With all heard, both are the median. With only a bare majority heard, and one of those wrong, both err towards keeping.
A leader waits up to 3 seconds for a majority of clocks to agree, which matters only just after a start. `health` names a clock that is a minute out, a rule that fails, and one that has freed no content twice running.

I first looked for a majority within some tolerance, and refused without one. The two order statistics need no tolerance and never refuse.
One is left, for another reason: a reading within 5 seconds counts as the local time, or `forget --older-than 0s` would depend on how long a reading took to arrive.

**Tests.** `WrongClockTest` runs the leader under libfaketime, 30 days ahead and 30 days behind. `MajorityClockTest` has the arithmetic.

**The tester's second case cannot tell a right fix.** `clock-jump-ends-forgetting` expects `forget` to drop results of an `acceptFirstAnswer` function, which [1.9](1.9-first-answers-forgotten.md) forbids.
With `--first-answers` added to its `forget`, it is as strict as before.

**What is left.** A date that is already far ahead, from an earlier release or from two faults at once, still delays forgetting in its shard. Nothing is lost by that.
Healing it needs dates that may fall, and both the cut and the copying of slices rely on their order.

**Cost.** Each coordinator opens a short link to each peer every 20 seconds.

A second tester checked the changed case. It passes with its control, and still fails if all three clocks are ahead. That tester also noted, from reading, that a dead peer's last reading keeps its vote.
