# Empty folders and manifest-only jars did not reach workers

Found by a tester, which was a model.

**How it showed.** In a function, `getResource` gave null for an empty folder on the class path. A function that read the class path's manifests missed a jar that had nothing else. The wrong answer was saved.

**Cause.** `ClassPath.list` recorded only files, and `ClassPath.read` dropped a library that had no payload.

**Fix.** A folder's archive has an entry for each empty folder, and every library but Knotwork's own is searched (`SearchPath`). Both count in ordinary identities. The analysis of code still sees only libraries with a payload, so first answers keep their keys.
From a class path of `.` that holds private files, empty folders are withheld like those files. See also [6.2](6.2-workers-program-differs.md).

**Test.** `SameProgramTest`. Without the fix it printed `1 0` for the folder and `true false` for the manifest, as the client's answer and the cluster's.

**Cost.** A jar that has only a manifest is uploaded too.
