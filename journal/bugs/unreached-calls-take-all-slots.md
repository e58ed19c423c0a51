# Calls that plain Java never reaches can take every slot

**Found by** an independent tester (a model) at 73fdd054. That commit's parent hung in one run of two, so it is older.

**How it showed.** `main` maps 24 calls on four slots. Item 5 throws, and the later ones loop for ever. Plain Java ends within a second. The run never ended, three times of three,
with 2 of 24 calls finished, 5 results saved and 22 live calls.

**Cause.** The tester guessed that the endless items had taken all six reserves. In the hang that we caught, each item printed its slot, and six endless ones had begun: on the four slots and the two open reserves.
Seven more had begun and printed nothing, so they were waiting for the lock of `System.out`. The thread that was next in line had been woken and had no slot, since it was not due. The due call was behind it, so it was never ready, and four reserves stayed idle.
Any lock can do that, such as one for loading a class, and it showed only on a new worker. With a lock of the program's own, it hung every time.

**Fix.** A strand can now leave its slot at a stop check or a sleep, and go on later (`GivingWay`). If due work has been blocked for a second and all the slots are stuck, the work that has begun takes turns on the two open reserves,
and those that have had no turn go first. If due work is ready and all six reserves are stuck, those that have had one for 3 seconds and are not due leave it.

A child process had the same hang with no lock at all, since it gave due work no reserve. It now does what the worker does.

**Options that lost.** More reserves, or some for due work alone, do not help: each endless call that passes the lock keeps one, and the window lets thousands queue. To stop and begin the others again would cost their copy of the program.
To give the woken threads all six reserves would let one run shut out another.

**Test.** `UnreachedCallsTest`. Without the fix, its program was still running after 10 seconds from `main` and from a function, with a monitor and with a fair lock. It now ends in about 8 on a busy machine, with 24 items or 300.
The test of a child process was still running after 70 seconds without its part of the fix.

**Cost.** Nothing happens unless every slot is stuck and due work waits. The stop checks are then on, which discards the programs' compiled code. So later turns last a second, and a twentieth of the wait so far.

**Left.** A loop inside the JDK or an initializer has no check, and keeps its reserve. A lock's holder can also wait for a call that has not begun and is not due, and such a call gets no turn.
