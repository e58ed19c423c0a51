# A call's overtaken copy went on changing files

**Found by** two testers, which were models (bug 11.3).

**How it showed.** A worker was paused for 5 s, and another finished its call. The first woke, emptied the file, and was stopped a few rows in. A total of 105 was saved in place of 5050.
With no fault at all, two copies of a first answer shared the rows of a named pipe.

**Cause.** An attempt was asked only whether it was ahead of its turn. Nobody tells a worker that its claim has moved.

**Fix.** An attempt needs a [tenure](../tenure.md) for each change of a file, each process and each use of the network, and for every write after one of those. Reading a pipe or a device is refused, and so is an asynchronous channel that writes.

**Tests.** `LateCopiesTest`, whose six cases failed without the fix, and two in `KeyScenarioTest`. `SickNodesTest` read a pipe to stand for a hung mount, and now appends to one.

**What failed.** We also refused a mapped write, but `ScratchFilesTest` shows that a call may map its own file. That refusal was taken out.

**Cost.** One round trip to the shard at an attempt's first such deed, and at most one a second after that. None is done while the shard has no leader. A copy that follows another waits a second. Logs and temporary files pay nothing.

**What stays.** `LateCopiesTest` shows the first, and the rest are reasoned.

- Nothing stops a write through mapped memory, by native code, by another thread to the call's open file, or by a process that has started.
- A pause in the instant between the check and the system call lets that one call through.
- If the second copy fails and its run stays open, the first may take the claim again.
- The undoing of a checking repeat needs no tenure.
