# A disk from before a restore confirmed entries that it never stored

**Found by** a tester (a model), by reading, and then on a real cluster.

**How it showed.** A cluster of three was restored, and one coordinator later came back on its earlier disk. With another down, 100 results were confirmed. After one more crash all 100 got other answers.

**Cause.** A follower took all that lay before its log's base for the leader's own, since it was committed. That is false once a group has gone on from a backup. The old log was trimmed beyond the new leader's end, so each new entry counted as known.
An old log that was not trimmed halted its coordinator at every start.

**Fix.** A base from an earlier era counts only once the leader has matched the log at or beyond it. A member whose committed entries the leader contradicts acknowledges nothing in that term, and copies the state.
Its old folder is kept as `GROUP.kept-TIME`, since it may hold what the restore lost. It keeps its term, its vote and its floor, so it need not be admitted as a blank member.

**A twin.** Eras were counted, and a backup knows of no later one. So two restores of one backup had the same terms with different entries, which no comparison of positions can tell apart.
An era is now numbered by the second in which it begins, or by counting if that gives more. Stored terms are read as before.

**Test.** `EarlierEraTest`, with a trimmed log, an untrimmed one, and a backup that is restored twice. All three failed without the fix.
The tester's case predates [`accept-loss`](../accepting-a-loss.md), and now stops at its restore. With that command added there, it and its control are right.

**Cost.** Two comparisons for each append. The kept folder takes room until an operator removes it.

**Limit.** Of two restores from one backup, the later ranks higher only if the clocks have not been set back in between. Nothing else in a backup can order them.
