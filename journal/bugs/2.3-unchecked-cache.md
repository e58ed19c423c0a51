# 2.3: cached jars were used unchecked

Found by independent testers, which were models, at ca269c89 (`operations/damaged-worker-cache`, `damaged-client-cache`, `cache-removed`).

**How it showed.** One changed bit in a cached jar saved 14000 for 10000. Clearing the cache under a running worker saved a function's fallback, and broke the worker for new programs.

**Cause.** An entry of the cache was trusted because its folder existed.

**Fix.** A `CheckedFile` is compared with its digest before a process first uses it, and again when its inode, size or time has changed. One that is damaged or gone is replaced from its source, which is the cluster on a worker and the user's jar on a client.
The archive and each unpacked file of a folder are such files. The index and the remembered digest of a user's jar moved into `WovenCache`, which has checksums. Each class is also checked against the jar's CRC as it is read.
A program may keep a resource's URL for long, so `FileAccess` mends any path under the cache just before it is opened. If that fails, the body has met a [passing fault](2.4-fallback-saved.md).

**Test.** `DamagedCacheTest`. Without the fix, the function returned the damaged text.

**Cost.** Each process hashes each of a program's jars once, and each class load makes two more `stat` calls. The cache's files are no longer synced, since they are checked. Entries have new names, so each jar is copied once more after the upgrade.

## Damage that changes no attribute, and the patched JDK

The first fix left two gaps. A disk can damage a jar after a process has checked it, and the JDK checks no CRC when it reads an entry. That included `getResourceAsStream`, which the README had recommended as safe. And nothing checked the patched JDK in the same folder.

**Fix.** The patched JDK passes each entry that is opened in a cached jar to `CheckedEntries`, which checks all of it first, and mends the jar if it must. A URL handler of our own would have missed every URL that a program rebuilds from its text.
A file of an unpacked folder, or a jar that is opened as a plain file, is compared again at each open. The patched JDK has a list of checksums. It is checked before each start of a worker and beside each start of `run`, and a damaged one is built again.

**Test.** `WorkerCacheTest`. Without the fix, functions returned the damaged text, and the worker restarted on the damaged JDK.

**Cost.** A resource of over 64 KB in a jar is read twice at each open, and so is any file of a folder. Each start of a worker or of `run` reads about 200 MB, which is usually in the page cache.

**Still open.** Damage to the patched JDK under a running JVM is found only at the next start. `inspect` and `replay`, which save nothing, do not check it.
