# A sound worker with half of a core was set aside

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found** in [one of two runs](../slow-cores-and-links.md#results) in which a worker shared its only core with a busy loop.

**Cause.** Some seconds after its start, a worker starts two child processes. They took their time out of the worker's half, and `starved` counted them as strangers. We watched its share fall to 31 to 35% for ten windows, where the limit is 30.
A call that starts a process of its own would have done the same.

**Fix.** The CPU time of a process's descendants counts as its own (`Descendants`). The same run then measured 44 to 53%.
Not every kernel has `/proc/PID/task/TID/children`, and `ProcessHandle.descendants` reads every process each time, so it lists `/proc` and reads each stranger once.

**Test.** `PulseTest.whatItsOwnProcessesTakeIsNotLacking`.
