# T8: two waits in `StoringTest` went from 10 seconds to 2 minutes

Found by a reading of the history at ca269c89 (d192be82), which recorded no cause.

**Is the product slow there?** No. The test hashes 64 MB, and took 0.35 seconds on a machine with a load of 50 on 32 cores. The store is a stub and nothing in it has a timer, so only a stall of the whole process can use up 10 seconds. Those happen when many clusters are tested side by side.

**What is back.** `bin/test --full`, which runs one class at a time, has the 10 seconds again. In the default run a limit of 10 seconds measures the machine, so 2 minutes stay there, only to turn a hang into a failure.

**What is stricter, in both.** The old test accepted a thread that waited after one write, or that died of an exception in place of finishing. Now exactly 15 of the 32 `Ref`s must pass before the wait, and all 32 after it, and an exception fails the test.

**Cost.** None.
