# Class initializers that deadlock

## The problem

Two classes whose initializers use each other are sound on one thread. When two calls each began with one, the worker hung for ever. So did a superclass whose
initializer makes its subclass, and an initializer that needs a lock which another call holds while it uses that class. We looked because one cold run of `examples/swaps` hung, with no dump.

Real libraries have these cycles. Four calls that each initialized 550 classes of Strata and its libraries, in shuffled orders, deadlocked in one run of four,
in Joda-Convert's `JDKStringConverter` and Strata's `StandardDayCounts` among others. We could not make the example itself hang again, in 34 small cold runs before the change, and 14 after it had no restart. So its cause is likely, and not proven.

## Options

| Option | For | Against |
| --- | --- | --- |
| A lock at the top of each initializer | One line. | The JVM has already given the class to the thread, so it adds deadlocks. Not built. |
| A lock at the first execution of each site that can initialize a class | It prevents the cycles, in `main` too. | Reflection, method references and decoding each need their own gate, every cold run pays, and the deadlock with a program's own lock remains. Not built. |
| Changing the class's initializing thread in the JVM's memory | It would give one thread's order, with no restart. | It writes to HotSpot's private structures, and a mistake shows a half-made class. Not built. |
| Notice two stalled initializers, and restart as after a crash (0f9d08fe) | Small. | It missed the subclass and the lock, which have only one initializer running. The next JVM met the same deadlock, until the calls ran alone in a child process: 17 s for the smallest program. |
| **Notice, record the classes, restart without blame, and initialize them on one thread** | It covers every route. A warm call pays nothing, and an initializer pays for three small writes. | A restart for each cycle that is met, once for each version of a program on each machine. |

With the last, the smallest program takes 9 s on one worker. With 200 calls on four workers it takes 10 s, in which two workers restarted. The shuffled Strata run took 16 s
with four restarts of the worker or its children, against 4 to 5 s with none. These are single runs on a machine with three times as many busy threads as cores.

## Telling a deadlock from a slow initializer

A thread that waits for a class is `RUNNABLE` and uses no CPU time. We call a program stalled when each of its running initializers is in that state or waits for a lock.
That must last 1.5 s if no slot is using the CPU, and 10 s otherwise. A wrong guess costs one restart, since a class that was already recorded never causes another.

We had guessed that a thread blocked on a monitor uses no CPU time either, and the test with a lock hung. A pinned virtual thread wakes now and then to try again. So a wait for a lock may use up to 1 ms in each tenth of a second.

## What is recorded

At first only the stalled classes were. That gave a wrong answer in a test: an initializer may read a registry that an earlier one has filled, and would now run before it. So a worker records every
outermost initializer that the program has begun, in order, and the next JVM repeats them. The list is in the machine's code cache, where child processes and other workers find it too.

## What remains

- `main` cannot start over, and its initializers may have effects whose order matters. After 10 s the run ends with an error that names the classes. Later runs of that jar start no helper threads until the
  program has initialized those classes itself. If an initializer there waits for a lock, there is only a message, since the holder may be waiting for a long call.
- A program that connects with `Cluster` runs in its own JVM, whose initializers we do not see.
- An initializer that waits for a future or another thread never counts as stalled, and neither does a cycle among the JDK's own classes.
- If the cache cannot be written, the worker restarts without the list, and may meet the deadlock again.
