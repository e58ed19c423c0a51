# A script on the class path lost its execute bit

**Found by** a tester, which was a model.

**How it showed.** A first answer ran `rate.sh | sort`, and saved an empty list where plain Java gave 42.

**Cause.** A folder's archive holds no modes, so a worker's copy of a file is never executable.

**Open, and not tried.** The archive's entry could carry the bit in its comment, as a stand-in carries its length.

**Test.** `KnownClientBugsTest.aScriptInAFolderOfTheClassPathCanBeStarted`.
