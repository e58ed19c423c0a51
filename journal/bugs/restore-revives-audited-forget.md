# A restore brings back first answers whose `forget` is in the audit

**Found by** a tester, which was a model.

**How it showed.** One coordinator is copied, a bad price is freed by `forget --older-than 0s --first-answers`, and another coordinator is copied. After a restore from both, `audit` lists the `forget`, so the manual does not ask to repeat it. In two runs, 23 and 20 of 30 calls got the bad price. None does if both are copied afterwards.

**Cause.** The control group, with the audit and `freed=`, came from the later copy, and a shard from the earlier. `Mending` left each shard's own `retiredBefore`.

**Options.**

| Option | Verdict |
| --- | --- |
| Owe a `forget` up to `freed=`, as the tester suggested | `Forgetting.run` turns a freeing into a keeping if any shard has a later cut, so it fails after a second `forget`. It would also copy and date anew every first answer at each restore. |
| Compare a first answer's own time with `freed=` on the worker | That time is not the shard's, which a keeping pass renews. Kept answers would be refused, and the freed record would still beat a new one. |
| Tombstones | Only a value that names content can have one. |
| Cut the shards that are behind, while they are in doubt | Taken. |

**Fix.** The order that puts a shard in doubt retires it up to `freed=`. If that is then its cut, and it has retired records, a `Free` order cuts them without keeping first answers. A shard with a later cut is past the freeing, and is left alone, since the first answers that it has retired must stay. This also finishes a copy that was taken in the middle of the freeing.
`Resume` then retires every shard up to the latest cut of ordinary results. No log entry has a new form, and a mending that stops anywhere is repeated in full.

**What stays.** A shard does not record that a cut freed first answers. So if the control group is from before the `forget`, only the operator can repeat it. `audit` lacks it then, and the manual says to.

**Tests.** `RestoreTest.aBackupMaySpanAForgetting`, and in `MendingTest` 8 seeds with copies from any entry of two forgettings.
