# Origins without draws

**Problem.** Each saved outcome could carry four times and a flag, so that a parent never outlasted a child that would now differ. Two kinds of child could differ: a first answer, and an ordinary function that drew or read a clock. The second kind is now refused.

**What went.** The time of the oldest draw, the flag for an ordinary result that was kept like a first answer, and the refusal of a first answer whose draw had been forgotten. Programs no longer see the cut of ordinary results, so a `retain` rule never makes a worker load one again. A program with no first answer sees no cut at all.

**What stays, and why.**

| Part | Reason |
| --- | --- |
| The oldest first answer, in ordinary results too | It is how `booked`, through an ordinary `passed`, learns that it came of `fixing`. |
| The layout of the bytes | The draw's slot is written empty and skipped when read, so no encoded byte of a first answer changes. |
| `forgotten=` in the ledger | [A mending](bugs/restore-revives-audited-forget.md) reads it. |
| The refusal of an old first answer over a kept draw, after a freeing or a loss | The stored time does not say which kind it was. `drop --keep` serves it. |

An old signpost's stub may have origins with only a draw. Read as empty, its bytes would have been taken for a footnote, so they are read as unknown.

An old first answer that came of a forgotten draw is now served. Its callee is refused, so no second value can contradict it.

**`Identities.RULES` is 2,** so no ordinary result of an earlier release is served. Such a result may hold a draw, or a wrong answer of a bug that is now fixed.

**Tests whose meaning changed.**

| Test | Change |
| --- | --- |
| `RepeatedForgetTest` | Deleted. It followed a parent that was made again because its draw had gone. |
| `DependantsTest.aNewerParentDoesNotOutlastAChildThatWouldNowDiffer` | Its children that drew or read a clock are gone. The map over a child now maps over a first answer. |
| `DependantsTest.noCacheOnAWorkerServesAFreedFirstAnswer` | The cached result was an ordinary draw. |
| `RestoreTest.nothingIsServedThatCameOfALostFirstAnswer` | It lost its half on draws. |

The others draw through the tests' listed class, to see whether a body ran again.
