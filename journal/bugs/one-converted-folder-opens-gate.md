# One converted folder opened the upgrade gate for all

**Found by** a model, by reading.

**How it could show.** One of three coordinators converts its folder. The other two go back to the earlier release, and accept calls. At the next try they hear of the converted folder, convert theirs, and drop those calls.

**Cause.** [The gate](1.11-upgrade-drops-calls.md) took a converted folder for proof that no call is unfinished. It proves only that none was.

**Fix.** A converted folder opens the gate only if the members that have unfinished calls, or are silent, are no majority.

**Cost.** A member whose log is merely behind must now hear from enough others, and exits after 10 seconds if it does not. It starts once they are up.

**Test.** `ReleasedFolderTest.aMajorityDecidesWhetherCallsAreUnfinished`. It had asserted that such a member passes beside one converted folder and one silent member, which is the bug, and now asserts the opposite.
