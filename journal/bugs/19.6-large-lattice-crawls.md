# 19.6 A lattice that outgrew the memory crawled

**Found by** a tester, which was a model.

**How it showed.** An edit distance of 800 by 800, on two workers of 768 MB, saved 200 to 450 cells a second. `bin/simulate cramped` shows the same, at 365.

**Cause.** The lattice unfolds breadth first until it seems endless, and then one chain goes down. Once a cell had ended, the whole rim went on, and filled the budget with cells that could not end for most of the run. That left the cells at the front one chain.

**Fix** (`Lattice.holdsBack`). From then on a worker opens calls only near the front: down from the least depth at which a cell has had a value, less as many levels as half its memory holds chains. It steals none meanwhile, since thieves take the shallowest.

| `cramped`, 90,000 cells | Simulated seconds | The same with a quarter of the cells, which fit |
| --- | --- | --- |
| Before | 96 | 3.0 |
| Far cells wait until they are due | 33 | 10.8, at the pace of the search for due calls |
| One far chain may go on while nothing ends (chosen) | 19 | 3.0 |
| That, with all the memory counted in place of half | 16 | Not run |

The case then ended with the right answer in 215 s, on four very busy cores. It was run once.

Giving waiting cells back would free the memory too, but would run their bodies twice, and the same order would fill it again.

**Left.** When the front reaches the rim that was unfolded first, all of that goes on at once, so the last rows of a far larger lattice may still crawl. A lattice whose cells have other calls that end never seems endless, and gets no help. Neither was tried.

**Test.** `CrampedLatticeTest`.
