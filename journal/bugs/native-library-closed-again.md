# A plug-in that native code opened and closed changed unnoticed

**Found by** the model that fixed [its twin](21.4-state-crosses-runs.md), by reasoning.

**How it showed.** A pricer called `dlopen`, `dlsym` and `dlclose` on a model. The model was corrected, and the next run printed the old price. The same went for a plug-in under `/usr/lib`.

**Cause.** Results follow the libraries that are loaded when a call ends, outside the system's folders.

| Option | Verdict |
| --- | --- |
| Keep the library from closing | It needs a preloaded library of ours, and a plug-in would keep state that it loses in plain Java. |
| Refuse the call | A vendor's library that probes for another leaves its user no remedy. |
| Name the run in the footnote | A worker's shared copy of a program does not know for which run it asks, so a parent on another worker would never accept the result. |
| **Stamp results with the caller's process** | Chosen |

**Fix.** The system counts the libraries that it has unloaded (`Unloads`). If a program's library can call `dlclose` and that count moves, or one of the system's libraries turns up, the program's later results serve only the process that asked. If no listed class is seen to load native code, the caller sends no such id, and the call is refused with the class to list.

**A mistake in the first version**, which a tester found by reading. It refused a program that lists any class and uses SQLite in a first answer. Only a load for a listed class is refused now. So a listed class that calls into what a first answer has loaded is still not followed.

**Cost.** Such programs compute their results in each run. The count is the whole worker's, so another program's unloading can cause that too. A program whose listed class loads native code is loaded anew for each run, which most already were. Each result of a program that can call `dlclose` takes one more native call. None of this was timed.

**Test.** `NativeLibrariesTest.oneThatItOpensAndClosesServesOnlyItsRun`, and `oneThatOnlyAFirstAnswerUsesMayCloseOthers`. The plug-in under `/usr/lib` has none.

**The refusal is gone.** The tester then showed it after another program had drawn text on the worker. A caller that sends no id now gets results as it did before, so its plug-ins can still change unnoticed.
