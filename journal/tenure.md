# Which copy of a call may change the outside

A call can run twice at once, and [the loser spoiled files](bugs/late-copy-changes-files.md). The options were only reasoned.

| Option | Verdict |
| --- | --- |
| A lease by the worker's own clock alone | A worker that is set aside loses its claims with no silence at all. |
| Stop once the call is saved | Two live copies can spoil a file before either is saved. |
| Private files until the commit wins | Callees and child processes must see the changes sooner. |
| A mark on the disk, which the younger copy wins | The older may commit first, and only the cluster knows. |
| A lock around each write | A writer is mostly paused inside it, and would hold up its successor for as long. It would not reach another machine either. |
| A short lease from the key's shard | Chosen. |

The worker sends `Confirm`, which counts as a `Hold`. The hub and the shard each pass it only for their holder of an unsaved key. Any other copy hears nothing, asks again, and is stopped when the value comes.
An answer holds for a second from when it was asked for. The first design had 100 ms, which a slow link would never have met.

The shard remembers whom it confirmed last. A successor lets that word run out. One that regains a claim runs its body again, since its files may have been changed under it. So does one whose link closed while the shard forgot the key.
A copy that has taken a call over to end a deadlock seizes the claim, because the holder may be waiting for it. A shard's leader that has been paused confirms nothing for 1.5 s.

The first design also asked the control leader whether the run was open. A hub lists the runs before it answers anything on a new link, so that is needless.
A client's lambda has no key. It holds one that stands for its ticket, and saves its outcome there, which ends its other copies.

**Since then.** The lease is deleted, since no function may change a file, and [it could not fence the rest](a-deed-twice.md).
