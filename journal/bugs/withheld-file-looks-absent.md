# A file that `-cp .` held back looked absent

**Found by** two testers (models) at once. The fix of [1.13](1.13-private-files.md) caused it, and two smaller bugs beside it.

**How it showed.** A function added up the files beside one of its resources, and gave 100 for 123. So did a URL made relative to a resource, and a look-up on a pool's thread whose failure was caught.
A library could no longer find its own settings file in `.`, and nor could `main`. And a first answer changed after the upgrade, if its function used a library and the class path had `.`.

**Causes.** I had put the refusal in the class loader, and a URL or a path leads past that into the unpacked folder. The refusal also stuck only to the thread's own scope, which a pool's thread lacks.
Only the folder's own classes were searched for names. And an identity covers the digest of a folder's resources, which was now that of the files that were sent.

**Fix.** The check is now also where files are opened, listed and tested for (`FileAccess`), and fails the call from any thread. My first try left out `Files.exists`, which the tester's script then caught. Jars are searched for names too. `main` [reads the user's own folder](main-writes-into-cache.md).
The digest is that of all the folder's files, as it was, so what is sent decides no key.

Sending a file only when a worker asks for it would remove the search for names altogether. It needs every kind of client to catch the failure, send the file and call again, and an accepted call could no longer finish without its client.

**Tests.** `NearbyFilesTest`, and `WorkingFolderTest.identitiesAreThoseOfTheWholeFolder`.

**Cost.** A client with `.` on its class path reads all of that folder and scans its jars at each start.
