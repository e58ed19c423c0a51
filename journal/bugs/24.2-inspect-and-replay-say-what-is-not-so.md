# `inspect`, `replay` and the page said what was not so

**Found by** testers and a reviewer, which were models, at 6d27e7b0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| 2,500 calls were "8,276 top-level calls". | When too many waited, a tried lambda's calls were recorded at once. | They wait in any case, and are only counted if there is no room. |
| 20 first answers were listed as 40, and `--json` threw. | The draft and its adoption were both recorded, under names that no method has. | Only the adoption is, and it is read as the plain call. An older record still lists both. |
| `--with` missed a name in a book of 3,000 trades. | It looked at 20,000 values. | It looks at all. Its shortcut by bytes is kept for runs of over 20,000 calls, and says when it was taken. |
| `--with 0.01` found 0.005, and `--value` missed a number in a `Ref`. | Both rounded, and neither opened a `Ref`. | Only `--value` does either. |
| `inspect` showed a later run's first answer. | Its key outlasts a forgetting. | It is hidden if first answers have been freed since the run. |
| `replay` returned a value after two parameters changed places. | A `.call` file had no names. | It has them if the class file does, and a move is refused. Earlier releases cannot read the new files. |
| `inspect` of a jar left out calls. | One count of running initializers served all threads. | Each thread has its own. |
| The page's slowest call stood below five quicker ones. | A worker's first call was sorted last. | All are sorted by their own time. |

[The design](../checked-explanations.md) has the options.

**Tests.** `PlantedChangesTest`, `ChangesTest`, `TrueExplanationsTest` and `PageTest`.

**Still open.** A profile gives a callee's time to its caller under a lock or `computeIfAbsent`. `replay` cannot see a swap in a class without names, or an edited codec. The README lists the page's faults.
