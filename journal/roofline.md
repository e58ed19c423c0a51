# The least that a result can cost on its way to disk

The goal is 3.5 million results a second from 100 workers of 8 cores, through 40 cores of hubs and ten coordinator machines. A machine's network is
full near 240 MB/s each way. The floors below are arithmetic from these unit costs. Only the columns marked as measured were measured.

| Unit | Cost | Source |
| --- | --- | --- |
| A trip to memory | 150 to 290 ns alone, and about 30 when dozens overlap | [Cache misses](cache-misses.md); the second figure is an estimate |
| A byte through TLS and loopback, at one end | 0.6 ns | 37 us to echo 16 KB, over four ends, in [Link cost](link-cost.md) |
| A frame between machines, at one end | 26 us | [Separate hubs](separate-hubs.md) |

## Bytes

A result of the stress model has a key of 16 bytes and a value of 51 on average. It crosses two links, from worker to hub and from hub to shard.

| On each link | Release | Now | Floor |
| --- | --- | --- | --- |
| Claim, up | 17 | 17 | 16 |
| Granted, down | 18 | 18 | under 1, by position |
| Commit, up | 69 | 69 | 54, by position |
| Its answer, down | 69 | 21 | under 1 |
| **Through a hub, each way** | **173** | **125** | **72** |

Duplicates come on top, and we first left them out, which was wrong. A shared curve takes about 280 bytes to send, and each worker that needs it
is sent it once. On 32 workers and four hub machines at `9189db25`, a hub took in 247 bytes for each result and sent 300. About 1.5 requests for each result reached
the hubs, and 1.2 the shards. So over half of what a hub sends is probably shared values, and dealing neighbouring calls to one worker would gain more than any encoding.

At 300 bytes, a hub machine is full near 800,000 results a second, and 705,000 were measured. Forty cores are therefore better spent on ten machines than on five.
The ten coordinator machines together took in 250 bytes and sent 290, with three copies. For the goal that is about 100 MB/s each.

## Time on the one thread

| For one result, in us | Hub | Shard's leader |
| --- | --- | --- |
| Trips to memory: 4 steps in the table of claims, and the hub's cache or the store's index | 0.2 | 0.2 |
| Reading, checking and copying four messages in and out, or two and a log record | 0.1 | 0.15 |
| TLS and the kernel, for 250 bytes or 125 | 0.15 | 0.08 |
| **Floor, without duplicates or packets** | **0.45** | **0.45** |
| Measured by `RoleBenchmark`, which has no sockets or duplicates | 0.4 to 0.6 | 0.75 to 0.95, with applying the entry |
| Measured on one machine at COST 0, with both | 1.2 to 1.3 | 0.95 to 1.0 |

Packets decide the rest. A frame of 26 us must carry 260 messages to cost 0.1 us each. A hub with 35 busy links and 700,000 results a second
fills such frames only if each link sends one every 3 ms, so the frames must either wait or be [written by other threads](socket-threads.md).

## Top-level calls

The goal needs 69,000 a second. The control leader spends 0.3 to 0.45 us on one in `RoleBenchmark`, and 0.7 to 1.1 in a real cluster. A `map` of a million trivial calls
from `main` ran at 119,000 and 196,000 a second in two runs from a cold client, on 8 cores of a machine with a load near 100. The client's two busy threads took about 1.7 us a call each.
So we changed neither. The limit that would bind is the client's window: 65,536 calls are under a second of the goal's work, and also too few for the dealer's
[stretches](dealing-stretches.md). It is now 262,144.
