# 14.2 `forget` and `submit` filled a low disk, and stopped the cluster

**Found by** two testers (models), at 02897ca5.

## `forget`

**How it showed.** With 700 MB of large first answers and 434 MB free, it filled the disk and freed nothing.

**Cause.** Copying was the trace's mark, so all content that stayed was copied before the first cut.

**Fix.** Only chunks that name others, and tiny ones, are still copied then. The rest are *leaves*, which whoever runs the pass notes in memory. Each step lists its leaves, is told which are unnamed, copies the others and cuts.
A step covers a sixteenth of the leader's free disk, a copy that would not fit there is refused, and the store's own files are 32 MB in place of 128.

A cut frees only the leaves that it is told to. So a pass that is interrupted loses nothing with its notes, and a later one with no census keeps every leaf. That is safe because a leaf vouches for no other chunk.

**Not chosen.** Marks at a shard's leader are lost at an election. Marks in the log need a new format. A refusal alone would leave the operator with no remedy.

**Cost.** Each step is read twice, and each kept leaf takes about 64 bytes of heap. Beyond an eighth of the heap, leaves are copied at once as before.

## Uploads

**How it showed.** With 18 MB free and calls refused, a `submit` of 40 MB took the rest.

**Cause.** Only the acceptance of a call or a run looked at the disks, and uploads come before that.

**Fix.** Within 8 GB of the reserve, the control leader gives each hub a ration each second. A chunk beyond it is dropped, and the client sends it again. At the reserve the client gets a busy error, or waits if its calls would.
A mere flag would come up to a second late, which is more than a small disk has.

**Tests.** `ForgetTest.whatStaysIsNeverAllHeldTwice`, the test after it, and `FullDiskTest`.
