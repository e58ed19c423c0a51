# Dealing neighbours together

## The problem

Top-level calls were dealt from the front of one queue, a few dozen at a time. With short calls, all the workers were then inside the same
thousand calls at once. Those share most of what they call, so each worker had to ask for each shared value, and most callers found it
still in flight and had to park.

## What we chose

While the queue is long, each hub is dealt from a stretch of its own. The runtime knows nothing of scenarios: it assumes only that calls
submitted together have more in common than calls far apart. Stretches go back to the queue when it runs short, and every two seconds in case a hub has stalled.

With four workers at COST 0, the shards then saw 1.08 requests for each distinct call, of the 2.43 that the program makes.

## Limits

Results come back to `Cluster.map` in order, so the client holds the later stretches' answers until the first is done. With many workers on
one hub, a stretch is still shared among them.

## A stretch for each worker, which gained nothing

A hub keeps no queue, so its workers took turns at its stretch, a window's worth at a time. In `2d7233a4` a worker on one machine asks for half a second of its own work at once, and so gets a stretch with no new message.
Four workers of two slots shared one hub, in `stress --portfolios 250 --scenarios 200 --cost 0`. These are counts for each claim of a lone function, in one warm run each:

| | Claims of shared functions | Those that brought no work | Callers that joined a call in flight | Threads that parked |
| --- | --- | --- | --- | --- |
| A window at a time | 0.40 | 0.17 | 0.29 | 0.70 |
| Half a second at a time | 0.37 | 0.09 | 0.41 | 0.80 |

**We had expected the parks to halve, and they rose.** A worker that has a scenario to itself goes through it faster, so more of its callers come while a curve is on its way. A scenario's parks follow from the worker's rate and a curve's two round trips, and dealing cannot lower them.
A caller that joins sends no message, though. On 32 quiet cores with the default cluster, the builds took turns, in two series on different hosts:

| | Before | After |
| --- | --- | --- |
| COST 10, thousands of calls a second | 673, 698, 749 | 704, 762, 742 |
| Hubs, shards and trunks there, µs a call | 4.0, 4.0, 3.7 | 3.8, 3.4, 3.6 |
| The second series: COST 10, thousands a second | 689, 709, 711 | 693, 730, 668 |
| COST 0, µs a call over all nodes | 33.5, 25.1, 24.5 | 25.9, 26.3, 24.9 |
| COST 100, efficiency in % | 77, 76, 77 | 77, 74, 74 |

That is within the runs' spread, and long calls may have lost by it, so we left it out.

**Between machines it would need more than can be given.** The curves' ranks are log-uniform, so by arithmetic a worker asks for 0.68 curves a position if it sees 1,000 of a scenario's 40,000 portfolios, 0.48 for 4,000, 0.32 for 13,000 and 0.18 for all.
What counts is how many it sees, and not whether they are adjacent. At the night's goal a worker values 4,400 a second, and sees about 6,000 of each scenario that it touches. A whole scenario would be nine seconds of work in hand.
A new control leader deals in order, so a call that was lost along with the old one would then wait longer than the promised ten.
