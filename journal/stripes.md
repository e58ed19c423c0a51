# Stripes, and gaining them

**Problem.** Every result passed through the same five machines. At 1.4 million results a second each took in 115 MB/s and wrote 260, and its shard's
thread was 60 to 90% busy, so more workers could not help. Only more machines add network and disk.

**Shape.** A coordinator becomes one machine in each stripe. A shard is still a Raft group of five, so replication, the store and the hub's hot path
did not change: a hub just dials different addresses for different shards. Commit 2b3b80ee is that alone.

## Where a shard lives

A key's shard is a range of its top 16 bits. With k shards in each of S stripes there are kS ranges. The placement decides what growth costs.

| Placement | When the stripes double |
| --- | --- |
| Consecutive shards on one stripe | Old machines exchange keys and need a second set of stores. Both sets must run side by side for a copy in the background. |
| Shard n on stripe n mod S | Fine from one stripe to two. From two to four, all of the second stripe's keys leave it, and it takes half of the first's. |
| The stripe from other bits of the key | Nothing moves between old machines, but every caller of `Key.shard` changes, the hub's inner loop included. |
| **Slices dealt in bit-reversed order** | Each old store keeps half of its keys in place, and gives the other half to the same store of one new stripe. `Key.shard` is unchanged. |

With the last, an old machine's groups, folders and logs stay as they are, and only its shards' numbers change. The price is that beyond one stripe the
count can only double. These were compared on paper, and only the last was built. `StripesTest` checks the property for all pairs of counts.

## How the keys get there

| Option | Why, or why not |
| --- | --- |
| Each new machine copies files from the old machine of its own coordinator | Needs every old machine up and holding a store, and a Raft group that starts from five states made separately. |
| An operator's command reads and writes | All bytes pass through one more process, and safety would rest on that process finishing. |
| **The new shard's leader pulls from the old one's, and appends ordinary entries** | Replication, catch-up and loss of disks are already handled. The command only watches. |

**No cursor is stored.** Batches keep their original times, and times never fall along a log, so a new leader resumes from its newest batch. Repeats lose to
their first copies. Merging small batches would save entries, but would move results across a forgetting's cut: the copy would keep a result whose
content is gone. So there is one entry for each batch.

**Forgetting goes on.** The first plan was to refuse it during a copy, and to start over if it had happened anyway. But a cluster with a retention rule
forgets all day. Instead the source sends its marks at the place in the log where the retired part ends. `SlicesTest` interleaves pages with the entries
of forgettings, and drops pages half applied.

**The switch is a restart.** The old machines need the new list in any case. A restarted machine raises the count in its folder before it votes, and
that can never fall. So once an old shard has a leader under the new count, no key that moved can be committed there again, and a copy that reaches its end is
complete. The control group then records the count, and only then do new shards answer. A new cluster forms in the same way with nothing to copy, so there
is no flag to forget that says which case it is.

Three holes were found by reasoning, before any test:

- A `forget` that began before the restart would address shards by their old numbers, keep content in the wrong ones, and then free it. Orders now carry the number of shards.
- A machine that has not yet heard that its stripe is in use could win an election and copy the source's later cuts. After each page from a restarted source it asks the
  control leader, which answers only after a write.
- A stripe whose folders were all swapped for empty ones looked like one that was filled with nothing. A filled shard now takes the lowest ticket of forgetting, and one without a ticket does not serve.

The fault harness found a fourth. With three machines of the second stripe down, the control group went on accepting calls, and no client was told why they stood still.
Hubs now tell clients when a shard has had no leader for 5 seconds.

## Measured

One machine of 32 cores with a load average of about 100, three coordinators and two shards in each stripe. The folders were written by 36bc172, and then filled
to 7.3 million results, about 500 MB of log. A client made one call after another throughout.

| Step | From `up` to ready | Longest wait of a call |
| --- | --- | --- |
| 1 to 2, with `up` and one new machine killed halfway | 20 s | 4.7 s |
| 2 to 4 | 24 s | 7.3 s |

The new shards read their sources at 80 to 200 MB/s in all. The wait is JVMs stopping and starting and two rounds of elections, and has no part that grows with the store.
After a restart of all nodes, the client's 1,835 random results were the same, and the stress run executed nothing.

**Cores.** With five coordinators, two stripes and five shards in each, 3.8 million results cost a machine of the second stripe about 1.0 s on the thread of the shard that it led. Applying
took 0.6 s, Raft's links 0.5, writing 0.5 and sending 0.3. When the leader's thread is full, such a machine therefore uses only about three cores, and eight want two leaders each.
This is arithmetic from a busy machine at 180,000 results a second. The default stays at one leader, because existing clusters that leave out `--shards` rely on it.

## Left as it is

- Keys that moved stay in the old stores until they are forgotten. A log is cut only by time, and its positions are the same on every replica, so dropping them means rewriting it
  through Raft. That would need room for a second copy on the very disks that are short.
- A hub's gates are a share of each shard's 80 MB, so a shard's exposure does not change with the stripes. A hub has five links for each shard, which is 105 with the control group's at four stripes.
