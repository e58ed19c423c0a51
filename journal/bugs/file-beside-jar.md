# A file beside the program's jar looked absent to a function

**Found by** a tester (a model).

**How it showed.** A function found its jar through its code source, read `rate.txt` beside it, and fell back when that was missing. It gave 0.02 for 0.05, and that was saved. The same file by its absolute path was refused, as promised.

**Cause.** On a worker the code source is the copy in the cache, and functions might read anything under the cache.

**Fix.** Looking for a file in the cache that is no part of any library is refused, and so is listing such a folder. A library's initializer may still find that a settings file is missing, as it may anywhere.

**Test.** `NearbyFilesTest.whatAWorkerLacksNeverLooksAbsent`.

**Cost.** None that we know of.
