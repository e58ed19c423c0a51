# A result did not follow a file that a function had made

**Found by** independent testers (models). Our [own fix](4.7-functions-own-files.md) had admitted it.

**How it showed.** A function wrote a report, a second said that it existed, `main` removed it, and the second still said so.

**Cause.** Such a file may be on a disk that the caller does not see, so the answer was saved with no assumption at all.

**Fix.** It is an assumption with a flag of its own. A caller that sees otherwise sends its correction once, which for this kind only asks the worker to look again.
The result stands if the worker still has the file, and otherwise the call runs again.

**What we turned down.** An ordinary assumption would run every such call twice for a caller on another machine, and the second result would then have been stale in the same way.
A check by workers alone misses the answers that `main` remembers, and on a shared disk every machine but the one whose register has the file.

**Also found.** A parent drops what was assumed about files that changed while it ran, but its start was taken from its first use of a file or an assumption. With the new kind, `has(publish())` would have run again
after the file's removal, without its saved callee's effect, and said no. The start is now that of the body.

**Tests.** `ScratchFilesTest.aResultFollowsAFileThatAFunctionMadeAndMainRemoves` and `aResultFollowsAFunctionsFileThatTheCallerNeverSees`. Without the fix, both said that the file was there after its removal.

**Cost.** Such paths now count towards the 64 KB of a result's questions. A caller that cannot see the file makes a second top-level call at each use, which loads the program again.
Where workers have separate disks, one that lacks the file then runs the call again, and says that it is absent. Saved assumptions have a new flag, and old ones read as before. Each body reads the clock once.
