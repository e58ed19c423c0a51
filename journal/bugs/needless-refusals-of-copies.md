# Two sound values that are now refused

**Found by** a tester (a model) who was set on the fixes of part 5. Both work at ca269c89, and both now get an explicit error. Neither was changed, and the changelog has the step for each.

- **An object that stores `names.hashCode()` is refused if another of its fields has no `hashCode`.** The check of [5.5](5.5-stored-hash.md) knows that a class keeps a hash code, but not of which part, so it measures them all. Knowing which would be another guess from the code's shape.
- **A `ConcurrentHashMap`'s `keySet()` is refused if the map's values are not supported.** Such a set hands out its map, so since [5.8](5.8-rebuilt-containers.md) the map travels with it.

Another tester found that draining a local queue with `poll(0, SECONDS)` now fails. By [2.4](2.4-fallback-saved.md) it is a wait that always runs out. Use `poll()`.
A third found that a static `SimpleDateFormat` can no longer parse "CET", which changes the format's own zone. That has a step in the changelog too.
