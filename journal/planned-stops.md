# Stopping nodes on purpose

## A worker

A worker that just exits is taken for dead: its calls run again and are marked suspect, so the next attempt may be in a child process.

I first meant a draining worker to lend out every child and run nothing new. But on a full cluster nobody takes a loan, so each comes
back after its timeout, and the drain only gets slower. It now goes on running its own calls' children, offers all of them to thieves,
and hands back whole tasks at once. It reports no slots, which hubs already took to mean "force nothing on me".

A parent near the root can outlast any limit, so at the limit the worker says that it is leaving, and its hub passes on what it held
without blame. Two guards: it gives up after a second without a hub, which keeps `down` quick (2.4 s with five coordinators, on a busy
machine), and it drains only for a signal, since a call that reaches `System.exit` by reflection must stay suspect.

In a run of 161,802 distinct calls, draining one worker of three left the executions at exactly that.

## A coordinator

Its peers elect at once when its links close. I expected the election to be the cost, but it took about 0.2 s. The rest was the second
in which a new shard leader grants nothing, and that came twice: on the stop, and when the lead moved back. Any run of some size has
keys in every shard, so it stalls whole.

The hearing now ends when every hub has said that it has repeated its claims. If a hub has come or gone in the last second, its workers
may be between hubs, and the full second stays. A stopping coordinator closes its hub last, so a planned stop takes the short way.

The longest call of one client that made small calls in a loop, over five coordinators, at a load average of 100 to 150:

| Coordinator | Stop, before | Stop, after | Return, before | Return, after |
| --- | --- | --- | --- | --- |
| Leads a shard | 1,072 ms | 193 ms | 888 ms | 477 ms |
| Leads another | 1,163 ms | 168 ms | 881 ms | 390 ms |
| Leads a shard and control | 1,209 ms | 802 ms | 1,266 ms | 880 ms |

The control leader's own hearing of half a second is still fixed. It holds up only the dealing of top-level calls.
