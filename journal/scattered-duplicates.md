# Duplicates that no cache can catch

## The problem

`Unseen`'s `skew` makes six requests for each distinct call, far apart. On 800 cores that is 160 million requests, of which 133 million find their key saved, and it did not finish in 55 s. The goal is 70% of a bound of 20 s.

The short cuts of [lone claims](lone-claims.md) served only new keys. `RoleBenchmark.scatteredDuplicates` times a claim of a saved key, drawn from the last two million. Old and new ran side by side, once, on a busy machine. The table leaves out the first two rounds, and one in which the new hub took 1,600:

| ns on the role's thread | Before | After 566bbcdd |
| --- | --- | --- |
| Hub | 650 to 790 | 430 to 650 |
| Shard, before its table spills | 890 to 1,120 | 480 to 570 |
| Shard, after a spill | 4,200 to 5,100 | 890 to 990 |

We had blamed the hubs' caches, but **the cliff was the spill**. When a shard's table of 3.2 million keys went to disk, even the newest of them took a block read and a record read. (In a node those run on other threads, but readers of the log take turns.)
Each of ten shards gets 2.7 million keys in this run, so on a cluster that has done other work, most spill in the middle of it. At 13 million look-ups a shard, a third of them at 5 us, that alone is 20 s.

## What changed

- **The table that spilled last stays in use**, until the next spill takes its memory. It is consulted only when a filter has let the key through, so new keys pay nothing. A store now keeps two full tables, which its budget always allowed for.
  This undoes a saving of 85 MB a shard from [the store's tuning](store-cpu.md).
- **Screening a batch also fetches its records' cache lines**, and a single look-up no longer touches every filter first.
- **A hub forwards `Saved` as it came**, for a key that one worker wants.

Keeping such values out of the hub's cache was considered, and left: it would save perhaps 100 ns, and needs a guess at which keys will be hot.

## Across machines

One run on 128 cores, with two hubs and five shards, took 31.3 s for a bound of 20 s, which is **64%**. There is no run of the old code there, and none on 800 cores since.

For 24 s the slots were 94% busy, and no server's thread was over 40%. The last 7 s had almost no work, and the hubs' threads were 70 to 84% busy, at about a million requests a second each.
That shape is the program's own. After a share x of the requests, only (1 - x)^5 of the next are new, so the second half of the requests brings 2% of the work. No order of dealing changes that.

So the time is that of the work, plus that of about half the requests at the servers' best rate. On 800 cores that half is 80 million, or 8 s for ten hubs. The control leader needs about as long for half a million top-level calls.
By arithmetic the run would reach about 60%, and 70% needs more hubs or a cheaper request.
