# A first answer kept what its worker's circumstances had caused

**Found by** a tester, which was a model.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A body caught PostgreSQL's statement timeout, and its fallback of 0.0 was saved. | The driver throws none of the JDK's transient subclasses. | The `SQLState` decides too. |
| Ctrl-C in a worker's terminal cut a body's process short, and the draining worker saved the outcome. | Nothing looked at how a process had ended. | A status of HUP or INT is a passing fault. So is any failure, or a process that still runs, once the worker is stopping. |
| On a worker without the shared mount, `listFiles` gave null, and the `NullPointerException` was saved. | Only exceptions were seen as faults. | A missing folder under `File.list` or `listFiles` is one too. We first added `length` and `lastModified`, but sound bodies use their zero as they use `exists`, and `OutOfTurnTest` failed. |
| Its own code got the worker's `user.home`, and saved a default of 0.00 for 0.15. | All that describes a machine was the worker's. | `user.home` and `user.name` must be the caller's, unless the class is listed. |
| A process read the worker's `MARKET`, and gave 4.25 for 9.75. | Inherited variables were not compared. | A process is refused if its command or script names a variable of the caller's that differs, or if one is known to differ. |

To refuse a process for every variable that only the caller has would refuse them all, since any shell has some. So a variable that a tool reads by itself, and that the program's code does not name, is still the worker's.

A process that the kernel kills for memory has the status of one that the body killed, and is not noticed.

A tester found that `git` exits with 129 by itself on a usage error, so a body that handles that status is run three times and then fails. Asking whether the worker is stopping, as for TERM, should mend that, and is not done.

**Cost.** A body whose process ended by TERM waits 250 ms, in case the worker has had that signal too. Scripts of up to 1 MB are read before they start.

**Test.** `DoorProcessesTest`.
