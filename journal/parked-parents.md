# Sharing out work that comes after a wait

## The problem

A parked parent cannot move, and beginning a call may take microseconds. So in a shared grid one worker began nearly every cell before
any had done its work, and left nothing to steal. On 8 real slots the grid reached 37% of its bound. The same happens when the items of
a `map` all wait for one slow call.

## Options

- **Run a parent again elsewhere.** Not built: executions would exceed distinct calls without any fault.
- **Limit how fast a worker begins calls.** Not built: each would still own one region, and a wavefront crosses few regions at a time.
- **Send every call to the owner of its hash.** Not built: each call would pay four more hops, and the stress model has no need of it.
- **Do that only during a surge**, when parents park more than twice as fast as the slots could finish them. Chosen.

Our real machine was at a load of 40 to 150, so these are simulated: percent of 32 slots' time used, one seed.

| Scenario | Stealing alone, 4 and 32 workers | With scattering | With the fixes below |
| --- | --- | --- | --- |
| `wavefront` | 25, 3 | 83, 57 | 83, 57 |
| `gate` | 24, 17 | 43, 47 | 92, 94 |
| `lopsided` | 91, 88 | 91, 90 | 92, 90 |

On 32 real cores the grid now reaches 70 to 75%.

## What went wrong on the way

- Thousands of calls were claimed before the first had parked, since short steps widened the window. It now starts at 32 steps a slot and
  grows as calls end. That fixed `gate` on 32 workers, but not on 4.
- An idle lender claimed back all its loans after 60 ms, and so took the work again. It now takes one for each idle slot, and none in a surge.
- A worker whose tasks were paced, and had all parked, slept 20 ms before it started more.
- `Arrays.hashCode` collides on similar arguments, and left workers 24% off the mean. A digest brought that to 10%.

## Also tried

- A thief now stays one batch ahead while batches are large. In `one-map` it left the share as it was (96%), and cut a shard's entries from 96 to 58 a second.
- We guessed that the window's narrowing held back the million-cell grid in 256 MB. With its factor at 0.1, 0.5, 1, 2 and 4, the simulator began
  29, 61, 102, 119 and 115 thousand cells in 15 s. It stays at 2: the limit is how many rows fit in memory.
- Every read of a large mutable result hashed its chunks again, under one lock. A cached chunk is now hashed once, and copies are made in parallel.
  We have no quiet measurement of that change alone.
- The test of even shares used spinning calls, and on 2 cores measured the operating system: 1,182 to 6,752 executions. Its calls now sleep. It then still
  missed by a point (16%) on cold workers, so it loads the program first, and passed three times of three at a load of 60 to 80.
