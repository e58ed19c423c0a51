# A worker stopped asking for calls, lost its sockets, or never came back

**Found by** testers (models).

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a cut link, an idle worker got no more of a run's calls. | It noted as told a `Demand` that was dropped while it had no link. | It forgets what it told whenever a link opens. |
| After a cancel, no call's wait on a socket ended. | The JDK's polling threads were taken for those of the program that first needed them, and ended with it. | A thread that an initializer of the JDK starts is no program's. Nor are the first of the default group of asynchronous sockets. |
| While look-ups failed at once, a worker did not find its restarted coordinator. | Known addresses were used only after a slow look-up. | They are used after a failed one too. |
| Lambdas made answers of 200 KB faster than a link of 400 Mbit/s carried them. The worker closed it, and another run's calls ran twice. | Nothing paced answers. | While the link is backed up no task starts, and a lambda with an answer of 1 KB or more sleeps on its slot (`AnswerGate`). |

A queue of answers was considered. It would not stop the lambdas that have begun from filling the heap, and a census or a drain could overtake it.

**Tests.** `HubLinkTest`, `HostNamesTest`, and the case of sockets in `NeighbouringRunsTest`.

**Cost.** A look at the link in each turn and for each task, and an atomic addition for each large answer.
