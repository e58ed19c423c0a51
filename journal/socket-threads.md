# Using a hub's cores

## The problem

Across machines a hub stopped near 250,000 results a second, and a shard near 350,000. That is 4 and 3 us a result, against 1.5 and 1.35 on loopback. The difference is
the network's, and one thread paid it while the machine's other cores idled.

## Options

| Option | For | Against |
| --- | --- | --- |
| System calls and TLS on other threads | One table and one cache. Shards gain too. | A hand-off for each frame, and the logic still has one thread. |
| Several hubs in a process, split by worker | No shared state, and little new code | Fewer requests merge, and each has links to every shard. |
| One hub, with its claims split by key | It merges as well as one hub | Each frame must be cut up, and a census must cross threads. Not built. |

We began with the first, expecting the logic to take 0.5 us and so need nothing more. It takes three times that, so both of the first two are in use.

| 32 workers of 8 cores at COST 10, four hub machines of 8 cores, two stripes, at `9189db25`; one run each | Results a second | Limit |
| --- | --- | --- |
| Socket threads, and one hub on each machine | 2,360,000 | The hub's thread, 98% busy at 590,000 a second |
| Two hubs on each machine, as separate processes | 2,820,000 | The machine's network, at 174 MB/s in and 212 out |

Those runs also had the [flat tables](lone-claims.md). We did not run that cluster without socket threads.

## What we chose

A server with four cores or more gives half as many threads to its sockets to other machines. A separate hub runs one loop for every four cores, behind one port. The
listener gives a worker to the emptiest loop, and the control leader balances the loops as it does any hubs.

Neither is used on loopback, where the total CPU is the limit. Forced on there, with two loops and two socket threads, a hub took 2.2 us a result in all, where one thread takes
1.25. That was one run at a load of 124, with twice the workers and shards.

Sending used to slow the loop down, which made frames grow under load. With that gone, each frame that is handed off puts off the next round of sending by 40 us.
That holds a loop to 25,000 frames a second. The figure is a guess from the old cost of a frame, and was not tuned.
