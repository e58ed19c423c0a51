# A process read zeros from a private file

**Found by** a tester, which was a model. A first answer took its folder from its class's code source, and gave that to a shell by a pipe. Also, `echo` was refused once a resource had been located.

**Cause.** [The first fix](private-scenario-skipped.md) guessed which processes know the way to a stand-in.

**Fix.** Once a program starts a process, Linux watches its stand-ins (`OpenWatch`). A first answer during which one was opened runs again, since the reader may have been another call's, and is refused the third time. So a private file no longer bars other processes.

| Rejected | Fault |
| --- | --- |
| A stand-in that cannot be read, or none | Root reads any regular file, and a walk skips any other kind. A program that ignores its process's status would save an empty answer. |
| The time of last access | Many mounts keep none, and a copy of a hollow file need not read it. |

**What that missed.** The names in a private subfolder stay at home, as do those in `.`, so nothing could be watched there. A process was refused if the authors' code had located that class path or asked for a code source. A path from a library was missed.

**The fix that stands.** Every process of a function is refused if a folder of the class path has anything that stayed behind. The watch and both guesses are gone.

**Tests.** `CopiedFilesTest`. The process that reads no such file, which used to run, is now a row that expects the error.

**Cost.** A `.gitignore` among the resources bars processes, and so does nearly any class path of `.`.
