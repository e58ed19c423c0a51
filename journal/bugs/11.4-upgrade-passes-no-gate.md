# An upgrade passed no gate, and kept the old patched JDK

**Found by** a tester, which was a model, upgrading from 17e28782.

**How it showed.** Calls that the old release had accepted ran under the new one, missed a first answer of 100, and saved 200. An archive that was unpacked over the old one failed with `NoClassDefFoundError`.

**Cause.** The gate went by the folder's format, which both releases gave as 3. Both also used `lib/0.2.0`.

**Fix.** The whole folder has a format of its own, now 4, apart from its members'. The gate also counts a submitted run that has not ended. Each build of the archive has its own folder under `lib`. The wire's version is raised, so releases cannot link.

| Choice | Rejected | Why |
| --- | --- | --- |
| A folder for each build | Checking the patched JDK's digest | Old libraries and caches of classes would still lie beside the new jars, whose times are all equal. |
| The version stays 0.2.0 | 0.3.0 | Projects that name 0.2.0 must build as they do today. It would also rest on somebody remembering to raise it. |
| `Identities.RULES` makes ordinary results run again | Raising `Coverage.VERSION`, which was the plan | By reading, that number reaches the digest of a `Ref` that holds a memoizing constant, and so perhaps a first answer's key. |

**Tests.** `ReleasedFolderTest` now has folders that 17e28782 and 02897ca5 wrote, both idle and with unfinished work. `DistributionIT` unpacks over stale jars of the same version. Neither was run without the fix. Both of the tester's cases and their controls are right.
No test shows that a result of 02897ca5 is computed again, or asks a folder of that release for its first answers.

**Cost.** Every upgrade needs runs to have ended, and the first run computes everything again. Two builds of one commit give archives with different folder names.
