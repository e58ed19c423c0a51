# A resource that moved to another jar kept its old results

**Found by** a tester (a model) who ran two versions of small programs on a cluster and under plain `java`.

**How it showed.** A function opened `../e/x.txt` relative to a resource of one jar. After that file had moved to another jar, plain Java found nothing, and the cluster served the old text.
It also served old results after an edit of an entry named `e//x.txt`, and after a jar had gained an entry for a folder that the function asked for.

**Cause.** A stamp's digest said what each name finds, but not where. Entries were filed under their raw names and looked up under plain ones. No digest held a jar's entries for folders.

**Fix.** The digest also has the order of the jars that hold what was looked up, or the program's own classes. Other jars may still come and go. Entries are filed under plain names, and a lookup of a folder covers those entries.

**Test.** `LookedUpTest.itCountsWhichThingsShareAJarButNotWhichJarsLieBetween`. The two unusual entries were checked on a cluster.
