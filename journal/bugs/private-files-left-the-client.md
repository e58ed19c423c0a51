# Keys and private files left the client

**Found by** tester models (13.1). `submit` uploaded `key.pem` for a jar with `Class-Path: .`, and a home folder on the class path went whole from any other working folder.

**Cause.** There were three rules: one for `.`, one for other folders, and none for `submit`.

**Fix.** `PrivateFiles` is the one rule. `submit` sends a class path's folder as the archive that `run` would send, so identities and refusals are the same. A folder of inputs with a private file is refused, since any stand-in that we thought of (a socket, mode 000, a looping link) looks absent or empty to some program. The digest of resources still covers the files that stay, so first answers keep their keys.

Filtering every folder as `.` is filtered would have refused programs that compute a resource's name in `target/classes`. Taking mode 600 for private under `umask 077` would have done the same, so there the mode says nothing.

**Tests.** `WorkingFolderTest` and `InputFilesTest.aHiddenFileGoesOnlyIfItIsNamedAndAKeyNever`.

**Cost.** A submitted `main` gets an error for a resource in `.` that no literal names, as functions do. A client now parses the classes of every folder as it packs it.
