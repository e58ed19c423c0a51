# An open stream does not wait for a fork

**Found by** an independent tester (a model), who read [the wait for a fork's files](fork-file-wait-missed.md).

**How it shows.** `main` opens a file, forks a call that writes it, and reads the old bytes. So does a thread that was already running, when it is handed the file's name through a queue.

**Cause.** The patched JDK reports that a file is opened or asked about. It reports a read only in a tried item, and another thread has a sequence of its own.

**What is left to try.** The streams' own methods could report too (`EffectsPatch.ofFile`). They also run while a class is read from a jar, under the loader's locks, and the bug came too late to test that.

**Test.** `KnownInputBugsTest.aStreamThatWasOpenBeforeAForkHasWhatTheForkWrote` is expected to fail.
