# A cached jar was not found, and an edited archive stayed stale

**Found by** a tester, which was a model, after [the fix of the shared jars](shared-open-jars.md).

**How it showed.** Twenty calls opened their jar once, in a `@Cache` getter, and nineteen did not find it. Apart from that, two builds read a zip in one folder of the class path, and the second missed an edit of it.

**Cause.** A call's file system counted as cached only when that call ended. The JDK's open jar was shared for anything in the cache, so the second program never opened the zip, and its read left no note.

**Fix.** A call that has used a cache gets a file system of its own if another call has the jar open. Only a library's own jar is shared.

**Tests.** Two in `OpenJarsTest`, seen to fail without the fix.
