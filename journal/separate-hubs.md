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

## What we chose

No separate hubs by default, since on one machine they only add processes. They remain for large clusters, on the
[arithmetic of packets](starting-design.md). A packet on loopback is far cheaper than one between machines, so this experiment cannot
test that case, and the size at which separate hubs start to pay has not been measured.
