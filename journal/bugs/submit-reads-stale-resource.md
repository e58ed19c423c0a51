# A submitted run reads a resource as it was before `main` rewrote it

**Found by** a tester, which was a model.

**How it showed.** A jar has `Class-Path: conf/`, and is submitted from its own folder with `--input conf`. `main` writes `conf/shock.txt`, which a function then reads as a resource. Plain Java gives 900. `submit` and `fetch` give 300 with status 0, and deliver the new file beside that result. A new resource is taken for absent in the same way.

**Cause.** One folder becomes two on the worker: one for the class path (`ProgramFiles`), and one in the working folder (`InputFiles`). Only the first is checked for changes.

**Open.** No fix has been tried. The tester suggests failing the run if `main` changed a path of its working folder that was a resource at home, or making the two folders one.
