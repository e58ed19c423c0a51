# Unreleased code and 0.3.0 refused each other

**Found by** a tester, which was a model, at f995bbe6 (`operator/rolling-upgrade-refused`). No release had it.

**How it showed.** A node of the new build could not link to one of 0.3.0, so an upgrade needed a full stop.

**Cause.** [A change](../a-storm-of-leaders.md) replaced the message `RepeatShard` with `RepeatShards` inside level 1, which was released. `FrozenLevelsTest` had noticed, and its file was overwritten.

**Fix.** Level 1 has its file and its message again. `RepeatShards` belongs to level 2.

**Cost.** Until `finalize`, a worker searches its calls once for each shard that changes leader, as in 0.3.0.

**Test.** `FrozenLevelsTest`, with the release's file. Nothing but review keeps that file from being replaced again.
