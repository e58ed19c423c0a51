# A call from an interrupted thread failed

**Found by** an earlier tester, which was a model. With its flag set, a thread of `main` got "Interrupted while waiting for the cluster", where plain Java runs the call and keeps the flag.

**Cause.** Every wait for the cluster ended at an interrupt.

Making them all deaf would give a value where plain Java's function throws from `sleep` or polls the flag. It would also hang a program that cancels an endless function in that way.

**Fix.** A call sets the flag aside, and asks again if it is interrupted meanwhile, unless `InterruptUse` finds that the function could notice. A `map` or a `fork` that begins on an interrupted thread runs on that thread, so its lambdas see the flag. A `join` sets the flag aside.

**Test.** `InterruptsTest`.

**Cost.** Such a `map` is serial.

**Open** (`interrupt-ends-map`). A `map` that is under way still fails, since its lambdas are on other threads and might have polled the flag. `Cluster`'s methods end at an interrupt, as before.
