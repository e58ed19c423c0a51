# Under `run`, what `main` wrote to a resource went into the cache

**Found by** a tester (a model).

**How it showed.** `main` appended to the file behind a resource's URL. The user's file stayed as it was, with exit status 0, and the next run read the changed copy.

**Cause.** The program's loader gave URLs of the snapshot, in the client as on a worker.

**Fix.** In the client, a folder's resources come from that folder, through the JDK's own `URLClassLoader`. Classes still come from the snapshot, so a rebuild cannot change a running program.

**Test.** `NearbyFilesTest.mainReadsAndWritesTheUsersOwnFiles`.

**Cost.** None.
