# A call's overtaken copy goes on changing files

**Open. Found by** testers, which were models. A worker was paused in a call that writes a file. Another copy ended, and the first then woke and overwrote its work.

**Cause.** Only the result is fenced, by the first commit. Nothing stops an attempt's effects once its claim has moved.

**Tried.** A draft has an attempt confirm its claim before it changes a file, fences the files that it has open, and refuses pipes, mapped memory and asynchronous channels. It touched 27 files, and time ran out before it was tested, so it was not taken.

**Test.** `KnownFileBugsTest`.
