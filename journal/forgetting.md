# Forgetting results, and keeping content

A night leaves 350 GB on each coordinator, so old results must go, while runs go on. The store can cut the start of its log, and can
copy chosen keys to the end first. The question was which keys.

A result is safe to drop at any moment: a call that misses it computes it again. Content (code, `Ref`s, large values) is not, and it
is known by its digest in many places that no coordinator sees: a client that was told "already stored" and submits an hour later,
a `Ref` in a static field, a cached result on a worker, the unsent result of a worker that is frozen.

## Options

None was measured. They differ in what must be true for them to be safe.

| Option | What breaks it, or what it needs |
| --- | --- |
| Mark from the newer results and the accepted calls, then sweep | Every holder above. A result saved afterwards would name missing content for good, since results never change. |
| The same, only while no run is open | A client uploads before its run opens. A frozen worker or hub repeats the commits of a cancelled run when it wakes. A manifest vouches for chunks in other shards, so a crash between two shards' cuts leaves one that lies. |
| The same, with a durable fence over all shards, and an epoch that every link checks and that empties every cache | Safe as far as I can see. It changes every role, and stops the cluster while it marks. |
| Renew content's age whenever it is used | A renewal in one shard races with the cut in another, and caches hide most uses. |
| **Drop results only, and keep all content** | Content grows without limit. |

I began with the second and took it for plainly safe, until I listed who remembers what. I chose the last. Results are nearly all
of the nightly model's bytes, it works on a busy cluster, and each shard acts alone. The price falls on programs that keep making new
large values. [Freeing content](freeing-content.md) later built the third option, and this is now what happens while a run is open.

## Why it is safe

A record is content exactly if its key is the digest of its value, so the scan needs no other shard. A step is:

1. Append an entry that retires all before the cut-off and raises the store's clock to it, and wait until it is applied here. Whatever is saved later counts
   as newer, even under a leader with a slow clock, so this replica now holds every record that the cut can reach.
2. Scan the oldest 256 MB, and append entries that copy the content in it to the log's end, waiting for each.
3. Append the cut.

Only the cut drops anything, and it is sent only when all content before it has a committed copy behind it. That stays true for
ever, so it does not matter when the cut is applied, how often, under which leader, or what another `forget` did meanwhile. A step
that fails is simply taken again. No content goes, so no cache or receipt can be wrong about it.

`OperationsTest` holds a call before it reads two `Ref`s and a large result, forgets everything while a coordinator is killed, and
replaces every worker and the hub.

By hand, three `forget --older-than 0s` in the middle of a stress run left its digest right, with 170,296 executions for 165,852 calls.

## Found on the way

- A commit that loses to an old value is answered by reading that value back. If the cut comes between, there is none, and the
  leader took that for a broken store and stopped answering. It now commits the value again.
- One pass over a whole shard would copy all its content before freeing anything, just when disk is short. Hence the steps.
