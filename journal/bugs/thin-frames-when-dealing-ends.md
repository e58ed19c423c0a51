# A large run crawled when dealing ended

**Found by** [the run on 800 workers of one core](../800-workers-again.md), whose last seventh took a third of its time.

**Cause.** Once the control leader had no calls left, every worker scattered its small calls and sent thin frames, although it still had seconds of dealt work. That filled the hubs, which idled the slots, which thinned the frames further.

**Fix.** A worker goes on as before while it has many dealt calls, and a large run's patience grows with the round trip. [The design](../the-end-of-dealing.md) has each part's gain.

**Cost.** If a worker's many dealt calls all wait for one, it scatters nothing for the first 2 s of that.

**Test.** `NightTest.theEndOfDealingDoesNotFillTheHubs`, which used 56 to 64% of the capacity before, and uses 71 to 81% now.
