# `Cluster.close` did not wait, in a callback or for a chain of calls

**Found by** a tester (a model). These are two causes in one small class.

**How it showed.** A helper that opened and closed a `Cluster` of its own failed with "The connection to the cluster has been closed", but only when it was called from some future's callback.
And after a burst of 30,000 calls, `close` left in the middle of a chain of `thenCompose`.

**Causes.** One flag said "this thread is in a callback", and skipped all waiting so that a callback would not wait for itself. And the open calls were scanned in a concurrent map, which is no snapshot:
a callback added the next call behind the scan, and its own entry went before the scan came to it.

**Fix.** A callback takes only its own call off the list. The list is read under its lock.

**Test.** `FuturesTest`.

**Cost.** A lock for each `submit`.
