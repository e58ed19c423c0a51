# A sound call was refused for things that had not happened

**Found by** `UnforeseenReadsTest`, which began to fail at every run.

A worker notes each unforeseen method that runs, and whether a library's object has been copied. A call is refused if those lead to a static field that differs in its client. A patched build showed two false notes.

| Note | Cause | Fix |
| --- | --- | --- |
| A method that never ran, of 699 | Notes are 16-bit codes, among those of all the settings that were read. | An event has two codes, and counts only if both are set. A chance meeting can only refuse. This alone did not mend the test. |
| A library's object | To see whether a call that read a clock has caches in its arguments, `LikeCalls` made its `FirstAnswerKeys`. That loads the class of every constant that it might read, which counts as copying. | That question takes an inventory of its own. |

The test also failed once on a build from before `LikeCalls`. That run was not traced.
