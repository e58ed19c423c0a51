# Workers as sources of large values

## The problem

In `Unseen`'s `hot`, every call reads three of 2,000 results of 100 KB to 5 MB. On 800 cores it did not finish in 55 s, against a bound of 20 s and a goal of 60%.
[Adding the coordinators as sources](spreading-hot-values.md) had been sized for 800 MB, and this program has 2.5 GB.

## The roofline

Each of 100 workers needs nearly all of it, and a machine's network fills near 240 MB/s each way.

| Limit | Least time |
| --- | --- |
| 20 servers send 250 GB | 52 s |
| The same with four groups of workers, so 10 GB, and 8 GB of results under 256 KB | About 7 s at the hubs |
| Three copies reach ten disks, at 150 MB/s | 5 s |
| One worker takes in 2.5 GB | 10.4 s |

The last is the floor, and it overlaps badly with the calls. A call needs three tables, so few can finish until most tables have come, and by rough arithmetic the first 7 s do 2 s of work.
With about 4 s of each core for tunnels, TLS and decoding, and 2 s for the client's start, 33 to 35 s is about the best to expect. That is the goal itself, with nothing to spare.

## The design

| Option | Verdict |
| --- | --- |
| The hub records who holds each chunk, and refers readers there | A round trip and a table entry for each chunk, and the first holder is swamped until there are others. Not built. |
| Each chunk has a home among one hub's workers | It needs no roster beyond the hub, but each hub still fetches and sends all 2.5 GB, which is 15 s with the small results. Not built. |
| A home among all workers | 800 workers would have 640,000 links. Not built. |
| **A home in a group of 24 to 48, chosen by rendezvous hashing** | Built (`protocol/peer`). Every worker sends about what it receives, and nobody records anything for a chunk. |

- Only workers that have wanted 16 MB are on the roster, and only they listen. So most deployments never open the port, and a home is someone who probably wants the chunk anyway.
- Manifests and small values stay with the hub. A second hop would only add to their latency.
- Each peer has four reads out, and the hub takes from the longest queue whenever fewer than 16 are out in all. A timeout alone would have let one slow peer set the pace. The windows are reasoned, not tuned.
- A firewall costs nothing but the dials: in the scenario test, reads end as soon with every dial refused. One that drops packets was not tried.
- It is off on loopback, where a peer's bytes cost the same cores as a hub's. That too is reasoned.

## What it did, and the next limit

Single runs on AMD EPYC VMs, with workers of 8 cores, five coordinators of 4, all 2,000 tables and a bound of 20 s. These few servers take about 17 s just to save the tables, so the clusters are a harsh model of the large one.

| Build | Workers, hubs | Time | Pauses of a worker |
| --- | --- | --- | --- |
| d7f76c17 and later: peers, with chunks cached in the heap | 16, 2 | 52.6 s (38%), and then over 50 s | Up to 2.4 s, and 13 s in all on one |
| fb3d5508: chunks outside the heap, and the heap settings of [the first minute](first-minute.md) | 12, 4 | Just over 50 s, and then over 42 s | Up to 2.2 s, and 8 s in all |
| e58e9961: no chunk in a future that waits | | **Not timed across machines** | |

The peers did their part: workers sent 80 to 90% as much as they received, and the hubs fell nearly silent once the tables were saved. There was no run without them on these clusters.
But workers took in only 100 to 150 MB/s, and **the limit was the collector**, which we had not foreseen.

1. A young collection copied up to 800 MB of chunks into pages that had never been touched, mostly on one or two threads. `init_pages` under the collector was 22% of a worker's samples. A paused home also stalls its whole group.
   So large chunks are now cached outside the heap (`OffHeapChunks`), where other threads touch the pages while calls run. A reader pays one more copy, which was 0.7% of the samples.
2. Hubs paused for a second in every four, for the same reason, to cache chunks that nobody asked for again. They now keep a large chunk from its second read. Together with their new heap settings, that took their pauses from 6 s a run to 0.13 s.
3. Workers' old generations still grew by about the size of all chunks. We first suspected that parked calls kept their last table alive, but 500 of them held none. The copying came from the card table, which points at futures: one that
   waits through two collections is promoted, and the chunk that completes it is then kept alive by a dead old object. Chunks now go straight to the cache, and the futures get a small handle.
   On one busy machine, with three workers and 750 MB of tables, a worker ended with 186 to 344 MB in its heap in place of 350 to 499, and paused for 1.5 to 1.8 s in place of 2.1 to 2.8. That is one run of each, and includes the next two changes.
4. In a second run, workers fetched over 4 GB. We take that to be Caffeine turning new chunks away in favour of the first run's. The cache now uses the clock algorithm.
5. Callers of one large result waited on a monitor, which passes to the next only when that has had its turn at a slot. They now wait on a future, and wake together. This was found by reading, not in a profile.

A call that waits for content already gave up its slot. What remains is the end of the run: while tables are on their way, a worker begins thousands of calls that can never move, and the last 6 s of one run had most workers idle.
