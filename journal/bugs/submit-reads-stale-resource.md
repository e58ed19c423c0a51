# A submitted run reads a resource as it was before `main` rewrote it

**Found by** a tester, which was a model.

**How it showed.** A jar has `Class-Path: conf/`, and is submitted from its own folder with `--input conf`. `main` writes `conf/shock.txt`, which a function then reads as a resource. Plain Java gives 900. `submit` and `fetch` give 300 with status 0, and deliver the new file beside that result. A new resource is taken for absent in the same way.

**Cause.** One folder becomes two on the worker: one for the class path (`ProgramFiles`), and one in the working folder (`InputFiles`). Only the first is checked for changes.

**Fix.** `submit` sends the paths in the working folder that the class path reaches, through links too, and those of its folders that do not exist yet. `HomeGuard` ends `main` at a change there. A comparison at the end alone would miss a file that is made, read and removed, so that serves only for `main`'s processes.

Making the two folders one was not tried. Functions would still read the archive that was sent.

**Test.** `SubmittedFolderTest`.
