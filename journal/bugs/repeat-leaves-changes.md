# The second run of a body left its own changes on disk

**How it showed.** A model that had not written [the repeat check](4.7-files-by-name.md) compared thirteen ways of writing files with plain Java, on a local cluster. Four left other files, and none of them gave an error.

| The function | Plain Java | Knotwork |
| --- | --- | --- |
| Writes "updated" if its file exists, and else "created" | created | updated |
| Renames an old report to a backup, and writes a new one | No backup | A backup |
| Makes a missing folder, writes a header, and has a callee append a row | head,a | head, |
| Makes its file afresh, and has two callees append to it | ab | An empty file |

**Cause.** The check compared the two outcomes, and dropped the second run's appends, but let its other changes stand. In the last two the repeat emptied the file, and the saved callees did not write again.

| Option | Verdict |
| --- | --- |
| Refuse the call if the files differ after the repeat | It refuses the third row, which is sound, and by chance any file that holds a time. |
| Send the repeat's changes to a private folder | Every read, listing and test of a file would have to merge two trees. |
| **Copy each file before the repeat first changes it, and put it back** | Chosen (`UndoLog`), and the only one built. |

A callee may run on another machine, so its changes cannot be undone. The repeat therefore sends its calls as ahead of their turns, and is refused if one needs its turn. The first run's calls are saved, so only a new call can.

**Cost.** The first call that makes a folder or a file in such a way copies each file that it writes once. This was not timed. A worker that dies during the repeat leaves what it has done so far, as in any attempt.

**A needless wait beside it.** A file that is named after a temporary one, as `name + ".out"`, counted as the program's, so a `map` of such calls was serial. Sixteen calls of 400 ms took 7.1 s on eight slots, against 0.9 s with a temporary folder. Such a name now counts as temporary.
A scratch file with a name of the program's own still makes its `map` serial (6.9 s), since nothing shows beforehand that it will be removed.

**Tests.** The last two in `RepeatedChangesTest`.
