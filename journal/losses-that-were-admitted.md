# The losses that earlier entries admitted

A model listed 15 ways in which data could be lost, or a first answer be asked twice, that earlier entries had admitted or suspected. This says what became of each. The verdicts are from reading, unless they name a test.

| The worry | Verdict |
| --- | --- |
| Three about restores: an answer that was dated anew, the last orders, and a rehearsal's backups | See [backups-that-last](backups-that-last.md). The last is fixed. |
| A contained call near its limit succeeds, is forgotten, and then fails. | A failure now holds only under the same limits, so a colleague's run cannot cause it. Under one limit, the only cure is to keep every success for good. |
| After an upgrade, a first answer takes a `Ref` and an object that came out of it through two calls. | Seen with the release, and [fixed](bugs/upgrade-reasks-object-from-ref.md). |
| Some answers of the first releases cannot be found, and get successors after `drop --allow-new`. | It cannot be fixed: their keys hold what is gone, such as a chance order. The call is refused until an operator decides. |
| Listing a field as a cache merges calls. | That is what the listing declares: the field does not tell calls apart. |
| One converted folder opens the upgrade gate. | [Fixed](bugs/one-converted-folder-opens-gate.md). |
| `fetch --overwrite` on a disk with coarse times, and an output that is cut between two polls | The first is [fixed](bugs/fetch-undoes-edit-or-drops-linked-input.md). So is [the second](bugs/full-disk-between-two-looks.md), but for the writes of `main`'s processes. |
| A machine is set back together with its outside marks, in two forms | It cannot be fixed. Such a machine has no trace of its later past, and its peers that do are silent. |
| All folders and marks are new. | It cannot be fixed: that is a new cluster in every bit. A place of backups refuses it as another cluster. |
| Most coordinators' clocks are ahead, so `forget` frees recent results. | It cannot be fixed without another source of time. Two restores no longer get one identity whatever the clocks say (`TicketsTest`), though they may rank wrongly. |
| A client passes a freed `Ref`, unopened. | We found no way. A census hears of each name that a client holds, and a client that misses one is shut out. |
