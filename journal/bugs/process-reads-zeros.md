# A process read zeros from a private file

**Found by** a tester, which was a model. A first answer took its folder from its class's code source, and gave that to a shell by a pipe. Also, `echo` was refused once a resource had been located.

**Cause.** [The first fix](private-scenario-skipped.md) guessed which processes know the way to a stand-in.

**Fix.** Once a program starts a process, Linux watches its stand-ins (`OpenWatch`). A first answer during which one was opened runs again, since the reader may have been another call's, and is refused the third time. So a private file no longer bars other processes.

| Rejected | Fault |
| --- | --- |
| A stand-in that cannot be read, or none | Root reads any regular file, and a walk skips any other kind. A program that ignores its process's status would save an empty answer. |
| The time of last access | Many mounts keep none, and a copy of a hollow file need not read it. |

**Left open.** The names in a private subfolder stay at home, as do those in `.`, so nothing can be watched there. A process is refused if the authors' code has located that class path or asks for a code source. A path from a library is missed.

**Tests.** `CopiedFilesTest`, with an expected failure for what is left.

**Cost.** Such a worker uses one inotify instance, and a watch for each stand-in. With none to be had, the process is refused.
