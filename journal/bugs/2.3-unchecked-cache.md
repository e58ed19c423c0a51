# 2.3: cached jars were used unchecked

Found by independent testers, which were models, at ca269c89 (`operations/damaged-worker-cache`, `damaged-client-cache`, `cache-removed`).

**How it showed.** One changed bit in a cached jar saved 14000 for 10000. Clearing the cache under a running worker saved a function's fallback, and broke the worker for new programs.

**Cause.** An entry of the cache was trusted because its folder existed.

**Fix.** A `CheckedFile` is compared with its digest before a process first uses it, and again when its inode, size or time has changed. One that is damaged or gone is replaced from its source, which is the cluster on a worker and the user's jar on a client.
The archive and each unpacked file of a folder are such files. The index and the remembered digest of a user's jar moved into `WovenCache`, which has checksums. Each class is also checked against the jar's CRC as it is read.
A program may keep a resource's URL for long, so `FileAccess` mends any path under the cache just before it is opened. If that fails, the body has met a [passing fault](2.4-fallback-saved.md).

**Test.** `DamagedCacheTest`. Without the fix, the function returned the damaged text.

**Cost.** Each process hashes each of a program's jars once, and each class load makes two more `stat` calls. The cache's files are no longer synced, since they are checked. Entries have new names, so each jar is copied once more after the upgrade.

**Still open.** The patched JDK in the cache folder is not checked. Damage that comes after a process has checked a jar, and that changes no attribute, is not seen in a resource that is read through its URL.
