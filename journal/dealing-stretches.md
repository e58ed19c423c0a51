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
