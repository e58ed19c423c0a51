# Hangs and dropped runs that are left

Testers (models) showed each of these at 6d27e7b0. We read the code for the fixes below, and built none of them, so none has had a real attempt.

| Bug | What a fix needs |
| --- | --- |
| Two doors with `atOnce` call each other under locks. | `Deadlocks` must start from a thread that holds one permit and waits for another, and `Permit` must remember the outer one. That covers one worker. Across workers, only the control leader could see the cycle. Giving the first permit back while waiting would turn sound programs into deadlocks of a lock and a permit, whose cure repeats a door's deed. |
| A limit under `contain` takes 40 to 70 times as long for a loop over saved calls. | `CpuTimes` charges nothing for Knotwork's own frames. Charging them would contain a sound function that makes a million cheap calls, and so trade a slow end for a wrong answer. The callee's saved cost could be charged instead, but results do not carry one. |
| A limit does not hold for a call that another run has begun. | The waiter's worker must hear how long the holder has computed, and fail only its own request. |
| A killed worker lifts `atOnce`. | Its calls go to child processes, which have no permits. The pipe must carry permits, and give them back while a door waits for a call. |
| Calls that are stuck in the JDK at their limit restart the worker each time, and a submitted `main` with it. | After one such restart, that function's contained calls should begin in a child. |
| An item that plain Java never reaches, and that is stuck in the JDK, restarts its worker. A call that is killed again and again can take five workers of six. | Not looked into |
| Items that were stopped for their turn end with a detached client. | Not looked into |
| Tablesaw's `Table.create` spins if the jar names its libraries by `Class-Path`. | The refusal on ClassGraph's thread must reach the call. |
| An operator's `inspect --run` runs a user's code beside the node's key. | The manual promises operators that command, so refusing it is no cure. The code needs a process of its own that has no key, and reads through the operator's. |
