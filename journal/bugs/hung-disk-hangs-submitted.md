# A submitted run hung with its worker's disk

**Found by** a tester, which was a model. After 90 s it was still in its first attempt beside a sound worker, and `health` said healthy, in two runs of two at 02897ca5.

**Cause.** `main` blocks on its output, while other threads send the heartbeats. Its [watcher](submitted-output-not-whole.md) has since come to end that after 30 seconds, but not a hang while the folder is made, filled or stored.

**Fix.** For the whole attempt, a thread makes a file each second. After 25 heartbeats without one, the worker reports itself unfit. The run goes elsewhere uncharged, and `health` names the worker.

**Test.** `HungDiskTest`, with a frozen file system.

**Cost.** Each try on such a worker leaves two threads hanging until the disk returns.
