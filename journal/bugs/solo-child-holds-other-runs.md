# One long call in the solo child held up every other run

**Found by** an independent tester (a model).

**How it showed.** One input of a function exhausted the heap. A second run then made an endless call of it. A third run's 200 trivial calls did not end until the second was cancelled, and `status` showed that worker as idle.

**Cause.** For 30 seconds after a crash, every call of the function goes to the child that runs one at a time. Nothing bounded the wait for it. Two more kinds of call wait in the same way: the suspects of a later crash, and a parent in that child whose callee has answered.

| Option | Verdict |
| --- | --- |
| Give the waiting claims back | There may be no other worker, and a suspect needs a solo child anywhere. |
| Start another solo child | Each may fill a whole heap, and there would be one for each long call. |
| Take turns in the solo child | Turns must grow, so two endless calls would make everybody's wait grow. |
| Use the shared child | Chosen |

**Fix.** After 5 seconds, calls that wait only for their function's record go to the shared child. If suspects or a parent still wait after 20, the solo child is killed, and its call starts over in the shared one. Should that crash, the call's next turn alone is four times as long, so a late crash is still blamed. The shared child now opens further reserves as a worker does, where it had six. Each child reports its longest call.

**Tests.** `HeldChildTest` has one for each kind of wait. None covers the longer turns or the reserves.

**Cost.** After a crash, a long call may start over. `status` gives no arguments for a child's call, since a decoded copy could fill that heap.
