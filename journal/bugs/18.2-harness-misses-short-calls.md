# The fault harness could not see a second value of a short call

**Found by** a reviewer (a model), by reading.

**How it showed.** Only a random value can show a broken P2 or P3, and every random function of the load was a first answer. Those never travel as rows or in sections, which is how the stress model's calls go.

**Fix.** Three clients ask for blocks of 128 tokens (`Tokens`). Each token comes from a short ordinary function that draws through the listed `Recorder`. A block is a lambda and is never saved, so every request and every re-read reads all its tokens again. Half of each token says which call drew it, which gives P1 something to check.
They are left out beside `--upkeep`, and where `forget` may come twice, since those orders rightly free them.

**Test.** With the plant `second-commit-wins` and three `belated-value` faults, P2 broke for three blocks of tokens, and for no first answer. The same load without the plant, with two such faults, held P1 to P3 for 148 receipts of blocks.
Both ran on four busy cores, where P4 broke in both, even before the first fault. `FaultsTest` passed with the tokens on 32 cores.

## The other checks that had become weaker

| Check | Now |
| --- | --- |
| `HungryCallsTest` | Three calls are gated together, in one run that must have a rerun. |
| `HurryTest` | It has a case at each side of the threshold. |
| `Dealings` | It excuses a dropped call only if a leader's list has omitted its run, and no longer for a hub's own omission. |
| `Flood`, `BOOK` and `QUERY`, the deadlock through a permit | They were [restored](../upkeep-in-the-harness.md) before. **The harness still does not count overlaps of `atOnce`.** |
| `RetentionTest` with `retain` in place of `drop` | Tried, and left out. It had not seen its eight copies of the program after five minutes. By reading, `retain` no longer outdates a copy. |
| `ClusterMapTest` | It has a gated case beside its sleeping one, which [found a hang](withdrawn-lambda-keeps-slot.md). |
| Eleven classes with a deadline or an exact count | They have cores of their own, in the `timed` stage. No assertion changed. `HalfMadeCachesTest` keeps its sleeps. |

## A follower that keeps a loser

Three things kept the harness from catching `follower-keeps-loser`.

| Obstacle | What we did |
| --- | --- |
| By reading, the plant changed no answer. A leader turns a late commit away before its store sees it, and a table that has two records for a key gives the first. | The plant now also lifts those two guards. The leader's store still drops the loser, so only followers are wrong. `ShardReplicaTest` covers the plant's old line by itself. |
| Only leaders answered the re-reads, and a follower that restarts can decide again which values lost. | After `belated-value`, everything is read while each two coordinators in turn are frozen. Workers and hubs are restarted first, for their caches. |
| With those two, the plant was still missed, for 6,415 results. The belated call was a first answer, whose callers read a second key that has only the winner. So the fault had shown a second value only where it hit a token by chance. | It is now an ordinary function, wherever tokens are. |

The next run broke P2 for all three belated calls and one block of tokens. Without the plant, P1 to P3 held for 5,625 results. All three ran on four busy cores, where P4 broke each time, from before the first fault.

**Not done.** `--drives` was not run, with or without its plants, and neither was `--full`.
