# The caller's disk overruled what functions had done to files

**Found by** a tester, which was a model, in the fix of [4.7](4.7-files-by-name.md) (a267d9ae). The release was right in all of these.

**How it showed.**

- A parent made a marker file, its callee asked about it, and the parent removed it. The answer was silently 0.02 for 0.05.
- Three calls in a row made their output folder if it was missing. The second was told that it was missing, and then could not make it.
- A `static final` field held whether a checkpoint existed. `main` wrote one, and the constant changed from 1000 to 100 within a run.
- On the way we found that a callee's right answer was also replaced when a later callee made or removed the file.

**Cause.** The caller checks a result's assumptions after the call, against its own disk. That is sound only if nothing changed the file meanwhile, and if the file is not one that functions made on the worker.
Only the asking call's own changes were taken into account. And Java asks an initializer's question once, whereas we asked it at every use.

**Fix.** A machine's workers share a register of when a function last made or removed each file (`FileChanges`).

| Case | Now |
| --- | --- |
| The file is there, and a function made it | The worker's answer holds, [for as long as it has the file](file-made-by-function.md). |
| A function made or removed it while a call ran | That call's result drops the assumption, whichever callee it came from. |
| The caller has it, and a function removed the worker's | An error. |
| Only the caller has it, and a function removes it or writes into it | An error that says so. |
| Only the worker has it, and a function that was told otherwise makes it | It is entered in the register, and the call runs again. This covers folders that earlier builds made. |
| An initializer asked, and the caller's answer changes within one process | An error. |

**What we turned down.** Dropping inherited assumptions only for the parent's own changes fixes the first find, and not its siblings. Letting `mkdir` pretend to succeed would tell every call that it was the first.
Keeping a process's first answer for initializers gives Java's value in the find, but not in general: a result carries what its copy of the program was ever told, so the first one that a process sees may come before Java would have run the initializer.

**Tests.** The first five of `ScratchFilesTest` failed before. They printed a refusal, the opposite of what a callee had rightly been told, a `FileAlreadyExistsException`, an error that blamed a passing fault, and `[1000, 100, 100]`.
As we first wrote them, two of these still failed after the fix. Their calls did not depend on each other, so Knotwork started them together, and they raced for the file. Now each takes the result of the one before. One then passed without the fix, because its callee toggled the file and the corrections went round to the right answer, so the callee now only removes or only makes it.

**Cost.** A change of a file costs one more write, and each question one read, and another for each caller that inherits it. The register is a sparse file of 16 MB.
A program whose initializer's file changes in mid-run is refused, where the release could be right.

## What is open

- Functions on other machines, or under another `KNOTWORK_CACHE`, are not in the register, and a later file can displace an entry.
