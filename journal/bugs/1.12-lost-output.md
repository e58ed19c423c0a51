# 1.12: output that could not be written was lost, with exit status 0

**Found by** an independent tester (a model) at ca269c89.

**How it showed.** `knotwork call ... > /dev/full` printed nothing and exited with 0. So did a stream of answers whose reader had gone.

**Cause.** `PrintStream` and `PrintWriter` swallow errors, and nobody asked them.

**Fix.** One check at the end of every command turns a failed write into an error and a status. `call --stream` also checks at each flush, so it stops making calls that nobody will read.
`run` is left out on purpose: the output is the program's, and plain `java` exits with 0 there too.

**Test.** `LostOutputTest`.

**Cost.** None.
