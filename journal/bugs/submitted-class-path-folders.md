# A submitted `main` used the worker's cache as its class path folder

**Found by** a tester, which was a model, in two forms.

**How it showed.** `main` appended to a ledger that it had found as a resource, and `fetch` exited with 0 and gave no ledger. And `ResourceBundle` printed the default in place of an override of mode 600.

**Cause.** To keep private files at home, `submit` sent a folder only as an archive, which the worker unpacked in its cache. Nothing looked there for writes. The loader refused the private file by an exception, which `ResourceBundle` takes for absence.

**Options.** A cache for each attempt would index and weave every jar again. Comparing the shared cache at the end could blame one run for another's write, and `main` would still read zeros from a private file's stand-in.

**Fix.** The files that may go are also uploaded as they are, so the check for writes beside the jar covers them. One that stays behind is a folder there, which cannot be read. Asking the loader for it ends the run.

**A second fix.** Another tester listed the folder by its path, and `isFile` skipped the private file. An empty file of mode 000 would not do, since root reads it. Refusing each URL in such a folder would stop every logger that has its settings there. So `submit` now refuses a folder of which anything would stay behind. The loader's check stays for runs that an earlier release has stored.

**Tests.** `SubmitTest.aWriteIntoAFolderOfTheClassPathFailsTheRun`, and `SubmittedFolderTest.aClassPathWithAFileThatStaysBehindIsRefused`. Its rows replace three tests of `SubmitTest` that expected the error later, in the run.

**Cost.** Such a folder is uploaded twice.
