# A sound majority waited for a copy for ever

**Found by** a tester (a model), in two ways, on real clusters of three. In each, one coordinator was far behind and another was down, and no saved answer was given.

| Trigger | Cause | Fix |
| --- | --- | --- |
| The leader had crashed within a checkpoint. | Its store opened at a later entry than its `member` file recorded. It gave no copy until it had replayed that far, which takes a commit, which needed the member that waited for the copy. | What the replica holds at a start counts as committed and applied. |
| Accepted calls took over 64 MB. | A copy ended only after a round of at most 64 MB, and each of the control group's checkpoints is a new file. A shard on a slow link under load would meet the same. | A copy also ends after a round that is not a tenth shorter than the last. |

The replica's index is not written to the `member` file at the start. That would need the replica to vouch that it is synced, and the next checkpoint records it anyway.
Ending the rounds once they no longer halve was rejected, since a copy that converges slowly would then end too early and begin again from nothing.

**Also changed, from reading, with no test.** A control checkpoint that fails removes its draft, which on a full disk held the room for a restart.
A replica that is ahead of its own log, as in a copy of a running folder, counts as damaged if a new era begins among the entries that it would skip.

**Test.** `NeededCopyTest`. Both of its tests ran out of time without the fix.

**Cost.** None.
