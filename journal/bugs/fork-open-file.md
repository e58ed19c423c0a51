# An open stream does not wait for a fork

**Found by** an independent tester (a model), who read [the wait for a fork's files](fork-file-wait-missed.md).

**How it shows.** `main` opens a file, forks a call that writes it, and reads the old bytes. So does a thread that was already running, when it is handed the file's name through a queue.

**Cause.** The patched JDK reports that a file is opened or asked about. It reports a read only in a tried item, and another thread has a sequence of its own.

**What is left to try.** The streams' own methods could report too (`EffectsPatch.ofFile`). They also run while a class is read from a jar, under the loader's locks, and the bug came too late to test that.

**Test.** `KnownInputBugsTest.aStreamThatWasOpenBeforeAForkHasWhatTheForkWrote` is expected to fail.

## Fix

A report from each read was turned down. It comes between a jar's `seek` and its `read`, where loading a class would move the position, and it cannot cover a mapped file or another process.
Having other threads wait for the fork was turned down too, since the fork may be waiting for them.

So the question is asked once, at the fork. `Onlookers` knows whether `main`'s program has a file open, has mapped one, or has started a thread or a process. If so, a fork whose calls handle files ends on the spot, as in plain Java.

**Test.** `OutOfTurnTest.aStreamOrAThreadFromBeforeAForkSeesWhatItWrote` replaces the expected failure.

**Cost.** Such forks are serial in a `main` that keeps a log open or has ever started a thread. Each file that `main`'s process opens, and each thread that it starts, costs a short walk of the stack.
