# A cached jar was checked by two CRCs

**Found by** reading (D15). Once a copy had matched its digest, later processes accepted any file with the same two checksums, although the manual says that each copy is checked against its digest.

**Fix.** The shortcut is deleted. It has no test of its own, since that would need a forged collision. `WorkerCacheTest` covers damage.

**Cost.** [Earlier figures](../kept-layouts.md) for opening and checking a large program's jars in a new JVM are 290 ms by digest, and 80 ms by checksums. They were not taken again.

Whoever can write the cache can also replace the patched JDK, so this is no defence against that user.
