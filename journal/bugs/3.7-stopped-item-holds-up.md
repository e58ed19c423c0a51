# 3.7: a stopped item left a lock held, or its parent waiting

Found by independent testers, which were models, at ca269c89 (`programs/lock-left-by-trial`, `fork-feeds-parent`).

**How it showed.** A lambda that locked with no `finally` hung its map. A parent that took from its fork's queue before the join hung too.

**Cause.** Locks are never marked, so the stop came at the write inside. And a parent learned that its fork was stopped only at the join.

**Fix.** A lock that the program's own code takes is an effect. A library's is not, since its caches would make every lambda serial, and it gives its locks back.
A stopped fork now tells its parent, which starts over at its next call, wait or loop.

**Tests.** `RunningAheadTest`: the programs with a lock, and `fed`.

**Cost.** A lambda that takes a lock before its call runs in order.
