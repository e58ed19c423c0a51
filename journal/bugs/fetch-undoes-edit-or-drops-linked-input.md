# `fetch --overwrite` could undo a user's edit, or delete an input

**Found by** testers, which were models. One form came from reading, and the other's script was lost. The tests show both.

| How it showed | Cause | Fix |
| --- | --- | --- |
| An input that `main` never touched came back as an output, and replaced the user's later edit. | The worker's disk kept times in whole seconds. A file whose time differs counts as written, even with the same bytes. | A time that is the input's, cut to the grain of some kind of disk, counts as unchanged. |
| `main` moved an input and left a link in its place. `fetch` deleted the user's file, made no link, and exited with 0. | Links are not kept, and the input counted as removed. | Such an input is not removed, and the run fails and names it. |

**Cost.** A `main` that replaces an input by a link now fails.

**Tests.** `ParcelTest.anInputIsNoOutputBecauseADiskHasCutItsTime` and `anInputThatHasBecomeALinkIsNotRemovedAndCountsAsLost`.
