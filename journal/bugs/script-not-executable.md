# A script on the class path lost its execute bit

**Found by** a tester, which was a model.

**How it showed.** A first answer ran `rate.sh | sort`, and saved an empty list where plain Java gave 42.

**Cause.** A folder's archive holds no modes, so a worker's copy of a file is never executable.

**Open, and not tried.** The archive's entry could carry the bit in its comment, as a stand-in carries its length.

**Test.** `KnownClientBugsTest.aScriptInAFolderOfTheClassPathCanBeStarted`.

**A try for script-not-executable, not kept.** The executable bit went in the comment of the archive's entry, and into the digest of the resource. The script then ran. But a tester (a model) showed that a random function which only reads such a file drew again after the upgrade, while a first answer above it kept the old draw. The bit should count only for calls that get the file's path.
