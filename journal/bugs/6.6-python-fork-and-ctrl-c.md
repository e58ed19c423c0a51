# 6.6: Python got another process's answer, or hung, after a fork or Ctrl-C

**Found by** an independent tester (a model) at ca269c89.

**How it showed.** Under `multiprocessing`, a parent got its child's answer and the child got none. `close` hung while an unrelated pool lived. After Ctrl-C in the middle of a large request, the next call never returned.

**Cause.** A forked child inherited the pipes and the counter of requests, but not the reading thread. And the caller's own thread wrote to the pipe, so an interrupt could leave half a line there.

**Fix.** A hook closes a child's copies of the pipes, and the child starts a process of its own if it makes a call. The pipes have no buffers, so closing them neither flushes the parent's bytes nor needs a lock that a vanished thread holds.
A thread of its own writes each line, and Ctrl-C reaches only the main thread. The caller still waits until its line is written, so memory stays bounded.

Two small things went with it. An item that cannot be sent now fails after the items before it, and an integer of over 4,300 digits no longer ends the process.

**Tests.** In `python/test_knotwork.py`, the two whose names begin with `test_a_forked_child` and `test_ctrl_c`.

**Cost.** Each request passes between two threads. Each forked child that makes calls starts a JVM.
