# 8.6: the manual contradicted itself

Found at ca269c89 by a model that listed the manual's promises. It counted 14 contradictions.

**Cause.** A fact was stated on two pages, and only one was changed. Some of the pairs hid a bug.

| Pair | What was done |
| --- | --- |
| X1, old disks | The system was fixed ([1.3](1.3-old-folder.md)), and P2 names the one case that is left. |
| X2, who drops results | The system was fixed ([1.10](1.10-analyst-drops.md)). The README now names `drop`. |
| X3, first answers "for good" | The system was fixed ([1.9](1.9-first-answers-forgotten.md)). |
| X4, cancelled calls | The guarantees now say what the other pages did: users may withdraw their own calls. |
| X5 and X6, the ten seconds | These hide bug 7.1, which is open. The promise stands, and its misses are called a bug and no longer a limit. |
| X7 and X10, in the changelog | The changelog's lines on `forget` and `health` said more than the manual, which is right. |
| X8 and X9, procedures and the archive's name | Other fixes had already corrected them. |
| X11, exit statuses | The opening of `commands.md` now has 3, and the program's own status. |
| X12, depth | The README now gives the heap that 50,000 needs. |
| X13, purity | The rule now points to the inputs from the machine. |
| X14, TLS and clients' credentials | `security.md` now allows for the live page. |

**Test.** None, since only wording changed. `ReadmeTest` checks the links.
