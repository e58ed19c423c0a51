# Hubs inside the coordinators, or on their own

## The problem

Every coordinator has a hub inside. Separate hubs take the workers' packets off the coordinators, but are more processes to run, and
their traffic to every shard crosses a socket.

## What we measured

32 one-slot workers and five coordinators on 32 otherwise idle cores, at `d914ef9`: four scenarios at COST 1000, after 15 s of warm-up.
Digests were right, and no call ran twice.

| `--hubs` | Efficiency | CPU for a call: coordinators | separate hubs | workers |
| --- | --- | --- | --- | --- |
| 0, first run | 73.5% | 210 us | | 2,090 us |
| 0, second run | 79.8% | 247 us | | 1,950 us |
| 2, first and only run | 68.1% | 203 us | 30 us | 2,140 us |

The host was busier during the last row, so its lower efficiency proves little. What the table does show is that the coordinators
were hardly relieved: at 13,000 results a second, little of their cost is the hubs'.

A packet on loopback is far cheaper than one between machines, so that cannot test a large cluster. The simulator can, once a frame costs a server's
thread 26 us. This is `bin/simulate night` with 800 workers at `a77eae3`, one seed, with the number of hubs changed in `Shape`:

| Separate hubs | Capacity used | Busiest hub's thread | Least busy worker, over the mean |
| --- | --- | --- | --- |
| 0, so 160 workers on each coordinator | 63.3% | 99% | 58% |
| 10 (at `ce8de28`) | 90.9% | 79% | 96% |
| 20 | 91.2% | 50% | 96% |

On 122 real machines, the hub in each coordinator took 15 to 20% of a core for its 24 workers, and the network 40% more.

## What we chose

No separate hubs by default, since on one machine they only add processes. A hub is one thread, and by those real figures it is full at about 130 workers.
So a cluster needs separate ones well before 650 workers. The manual says from 250, with one for every 50 to 80.
