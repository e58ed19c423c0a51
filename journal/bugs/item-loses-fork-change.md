# An item lost the change that its unjoined fork had made

**Found by** an independent tester (a model) at d3a3e587, by reading and then with random programs.

**How it showed.** An item of a `map` did `fork(() -> total[0] += price(x))`, ran a `map` of its own, and read `total[0]`. It gave [302, 304] for [303, 306], and that was saved.

**Cause.** A fork that is stopped at a write must be noticed before its parent ends or has an effect. `Sequence.settle` did that only if some marks were still on, taking "no marks" for "no forks".
The inner `map` takes off all marks that are idle, and a stopped fork's are.

**Fix.** A sequence remembers that it has a fork until it has seen them all succeed, whatever became of their marks.

**Test.** `ItemTurnsTest.aForkThatIsNeverJoinedKeepsItsChangeThroughALaterMap` gave [203, 225] for [204, 225]. Its second form showed the same mistake before an effect: a file `total0` that plain Java never writes.

**Cost.** None was measured. It is one more boolean.
