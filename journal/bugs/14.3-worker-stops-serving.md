# A worker stopped asking for calls, lost its sockets, or never came back

**Found by** testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a cut link, an idle worker got no more of a run's calls. | It noted as told a `Demand` that was dropped while it had no link. | It forgets what it told whenever a link opens. |
| After a cancel, no call's wait on a socket ended. | The JDK's polling threads were taken for those of the program that first needed them, and ended with it. | A thread that an initializer of the JDK starts is no program's. Nor are the first of the default group of asynchronous sockets. |
| While look-ups failed at once, a worker did not find its restarted coordinator. | Known addresses were used only after a slow look-up. | They are used after a failed one too. |

**Tests.** The repository has none for these yet.

**Left.** A worker's answers are still not paced, so large ones can flood its link.
