# A call's overtaken copy goes on changing files

**This is open.** The design below was written but never run, and is not in this code.

**Found by** two testers, which were models (bug 11.3).

**How it showed.** A worker was paused for 5 s, and another finished its call. The first woke, emptied the file, and was stopped a few rows in. A total of 105 was saved in place of 5050.
With no fault at all, two copies of a first answer shared the rows of a named pipe.

**Cause.** An attempt is asked only whether it is ahead of its turn. Nobody tells a worker that its claim has moved.

**Options.** These were only reasoned.

| Option | Verdict |
| --- | --- |
| A lease by the worker's own clock | A worker that is set aside loses its claims with no silence at all. |
| Stop once the call is saved | Two live copies can spoil a file before either is saved. |
| Private files until the commit wins | Callees and child processes must see the changes sooner. |
| A lock on the file for the whole attempt | A paused worker would nearly always hold up its successor. |
| Ask the cluster, under a lock that lasts for one change | Chosen. |

**Design.** The patched JDK passes a `FileFence` before each change by name, and before each write to a file so opened, from any thread. Under a lock for that file, the worker sends `Confirm` by way of its hub, the key's shard and the control leader.
They agree only if it holds the claim and its run is open. One word covers writes to an open file for 100 ms. A pause between the word and the change leaves the lock held, so the second copy waits at that file.
A copy that does not count waits, and is stopped when the call ends. If it had acted before, its body runs again. A client's lambda holds a key that stands for its ticket.
Processes and the network need the same word. Reading a pipe or a device is refused, and so are mapped and asynchronous writes to a file that is not temporary.

`SickNodesTest` uses a read of a pipe for a hung mount, and would need an append to one.

**Expected cost.** Three round trips for each file that a function opens for writing, makes, moves or removes, and a lock for each write. Logs and temporary files pay nothing. No file is changed while a leader is missing.

**What would stay.** The undoing of a checking repeat passes no fence, and a claim that is lost and regained between two questions is not noticed. The lock is in the machine's cache. A worker that is paused in the instant between the word and the system call can still make that one change late, on a disk that it shares with another machine. Only the file system could prevent that.
A process that a function has already started is not stopped.
