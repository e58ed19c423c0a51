# A cancel leaves a first answer's process, and restarts the worker

**Found by** a tester (a model), in `finds/clients`.

**How it showed.** A cancelled first answer was reading a process's output. The worker restarted, and the process ran on, even after `down`.

**Cause.** The processes were killed once the body had ended, and a body that reads a pipe ends only when its process does.

**Fix.** `UnwantedCalls` kills them as soon as the attempt is to stop.

**Cost.** The body then sees the pipe's end, and runs on until its next loop, wait or call. Its outcome is discarded, but one that ignores the process's status could act on part of the output, as after any other kill.

**Test.** `CancelledProcessTest`.
