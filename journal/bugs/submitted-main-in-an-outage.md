# An outage made a submitted `main` fail, or run twice

The fault harness found both halves, by killing all coordinators under short submitted runs.

**A program's own failure was taken for a crash.** A JVM that crashes may exit with 1, so the control leader believed a status other than 0 only if the run had said goodbye.
A client gives its goodbye up after 12 seconds of outage. The output of such a `main` was dropped, and it ran again with all its side effects.

Now the process writes its status to a file just before it exits (`OwnExit`), and its worker passes that word on with the output. The file must name the status with which the process did end,
so a signal or a full disk that comes in between still counts as a loss. The goodbye still counts too, since the file cannot be written on a full disk.
Having the goodbye wait for the cluster would have needed no file, but a process that is closing halts after two minutes, in case the program holds a lock that it needs.

**A call gave up after 12 seconds.** That suits a person at a terminal, but it could fail a submitted night at its start. Every session of a submitted `main` now waits for as long as the outage lasts,
to connect, ask, upload or have a call accepted. Its worker still ends it once the control leader says that the attempt no longer counts.

**Tests.** `SubmitTest.aMainThatFailsWhileTheCoordinatorsAreDownIsNotRunAgain`, `SubmitScenarioTest.aFailureThatTheProgramChoseIsFinalWithoutItsGoodbye` and the client's `OutageTest.aSubmittedMainGivesNothingUp`.
