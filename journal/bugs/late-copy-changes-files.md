# A call's overtaken copy went on changing files

**Found by** two testers, which were models (bug 11.3).

**How it showed.** A worker was paused for 5 s, and another finished its call. The first woke, emptied the file, and was stopped a few rows in. A total of 105 was saved in place of 5050.
With no fault at all, two copies of a first answer shared the rows of a named pipe.

**Cause.** An attempt was asked only whether it was ahead of its turn. Nobody tells a worker that its claim has moved.

**Fix.** An attempt needs a [tenure](../tenure.md) for each change of a file, each process and each use of the network, and for every write after one of those. Reading a pipe or a device is refused, and so is an asynchronous channel that writes.

**Tests.** `LateCopiesTest`, whose six cases failed without the fix, and two in `KeyScenarioTest`. `SickNodesTest` read a pipe to stand for a hung mount, and now appends to one.

**What failed.** We also refused a mapped write, but `ScratchFilesTest` shows that a call may map its own file. That refusal was taken out.

**Cost.** One round trip to the shard at an attempt's first such deed, and at most one a second after that. None is done while the shard has no leader. A copy that follows another waits a second. Logs and temporary files pay nothing.

**The second fix** closes the ways past the check. `LateCopiesTest` has a case for each of the first three.

| Way | Fix |
| --- | --- |
| Mapped memory | A call may map for writing only a file that it has made. A successor replaces the file that it would empty, so the old mapping leads to the old inode. |
| Another thread | Each write to a file that a call has opened waits for that call's tenure. |
| A running process | It is killed, with its descendants, when its copy is stopped. |
| A late result, which stopped a successor halfway through the same files | A body that has acted needs its tenure to return. |

The test of mapped memory then showed a needless error. A successor that read back its own file took the paused copy for another call that was writing there, and failed after three runs. The register of writers now names the first one's call.
We first trusted the shard to say that a copy is a successor, but it forgets a key that nobody waits for. So the register says that too.

**What has no fix.** A pause can fall between any check and the system call after it. A paused worker runs nothing, so it cannot stop its child, and nothing on its machine need be running either.
The cluster cannot tell that pause from a death, and must reassign the call within 10 seconds. So only the file system could turn the late change away, by a fencing token, and POSIX has none for a name.
The choices left are to refuse every write and process, which the released manual allows, or never to repeat such a call. `LateCopiesTest` shows the process, as an expected failure. Native code is alike.

We then tried a watchdog in a small prototype: a third process, which kills the child when the worker's heartbeat stops. With the worker alone paused, 0 of 100 children wrote late. With all three paused, as on a frozen machine, 61 of 100 did, since the child wakes beside its watchdog.
So it would narrow the bug and not end it. It would also kill sound processes at every long collection or election, and it was not built.

**Also left,** by reasoning.

- If the second copy fails and its run stays open, the first may take the claim again. That is [fixed for lambdas](failed-lambda-writes-again.md).
- If the shard has forgotten the first copy, and that is on another machine, its mapping of a shared disk's file is not shut out.
- The undoing of a checking repeat needs no tenure.

**Since then.** A function may no longer change a file or ask about one, so this program is [refused](../the-outside.md), and `OutsideTest` has taken the place of its tests.
