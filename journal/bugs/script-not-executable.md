# A script on the class path lost its execute bit

**Found by** a tester, which was a model.

**How it showed.** A first answer ran `rate.sh | sort`, and saved an empty list where plain Java gave 42.

**Cause.** A folder's archive holds no modes, so a worker's copy of a file is never executable.

**A try for script-not-executable, not kept.** The executable bit went in the comment of the archive's entry, and into the digest of the resource. The script then ran. But a tester (a model) showed that a random function which only reads such a file drew again after the upgrade, while a first answer above it kept the old draw. The bit should count only for calls that get the file's path.

**Fix.** The bit is in the entry's comment again, but in no digest of resources. It only refuses every process that a function starts (`Library.barToProcesses`). Making the copy executable would give two programs that differ in a mode the same keys. Classes do not count, since some disks mark every file.

**Test.** `CopiedFilesTest.anExecutableFileBarsProcessesAndMovesNoKey`.
