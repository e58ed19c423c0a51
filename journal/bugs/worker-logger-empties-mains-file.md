# A worker's logger emptied the file that `main` was writing

**Found by** a tester, which was a model. With Logback's `<append>false</append>`, every line from before the first call became zeros, and the run ended with status 0.

**Cause.** Each worker that loads the program sets up its loggers again, and all that a logger did to files was let through.

**Options.** An error would refuse an ordinary program. Making the worker append would let `main`, which keeps its own position, write over the worker's lines.

**Fix.** Such an open gets the name `FILE.worker-PID`. That holds even if the file is missing, since `main` may open it later. A `FileHandler` that a body makes keeps its name.

**Test.** `AppendsTest.aWorkersLoggerLeavesMainsFileAlone`.

**Cost.** Functions' lines are in other files, which nobody removes.

**Not tried.** A worker's logger that rolls a shared file over still moves it.
