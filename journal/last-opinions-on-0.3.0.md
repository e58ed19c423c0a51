# Last opinions on 0.3.0

One model read the changes since 6d27e7b0 and ran the programs below, in under an hour. It had written none of that code.
[Second opinions](second-opinions-on-0.3.0.md) covers what came before.

## The product

### A hub dropped its leader's answers

[A storm of leaders](a-storm-of-leaders.md) has a hub take up new leaders together, and holds that to wait is the same as a late greeting.
That is so only on a link that has carried nothing. A member can greet again on the same link, after an election that it wins again, a mending or a `forget`.
What the hub sent for the old term then reaches the new one, which answers it.

1. A hub that is behind passes on a worker's section, with a claim.
2. The new term waits a second for that hub, and grants the claim.
3. The hub reads the greeting and the verdict in one turn. It has no leader between them, so it drops the verdict.
4. The worker repeats its claim by key, and is told to wait for the holder, which is itself. That lasts until the next change of leader.

| Option | Verdict |
| --- | --- |
| Take up at once a greeting on the link that was chosen last | **Taken.** That case is again as it was before the batching, and leaders that move are still batched. |
| Take up a candidate when it first answers | It saves the verdict, but the hub would still drop its own word that a worker has gone. |
| Close a link that greets again | A closed link leaves orphans, for which a `forget` has the leader greet every hub again. |

The hub's rest after a search also had no bound. One that was frozen for a minute inside a search would have taken up no leader for another minute. It now rests a second at most.

Both were found by reading. Their new cases in `SectionScenarioTest` and `ShardsTest` fail without the changes, the first with no grant in 30 simulated seconds. Neither was tried on real processes, and the storm was not run again.

### Programs

They ran once each at cb443608, on one coordinator and two workers that shared four busy cores.

| Program | What showed |
| --- | --- |
| 10,000 first answers over 40 trades of about a kilobyte, by `map`, then by a loop, then with a fresh trade for each call | The same sum, and no execution after the first run. That held after a `forget` too. `inspect` showed the whole arguments of call 9,000 of a repeated `map`. We did not count how many calls went by name. |
| 19,200 calls in loops, between which `main` changes a trade's array, list or tree, the locale or the zone | Plain Java's sum. A changed property was refused, as the manual says. |
| A cycle 100 calls deep, beside 20 chains that are begun again for ever | It was named after 22 s with 50 calls, and after 56 s with 400. One of 2,000 calls with no other work took 6 s. With hundreds of workers an answer carries one deep wait, so trails may crowd each other out, which was not tried. |
| Under `contain`, a function that catches its overflow or full heap and throws an exception with that cause | **A wrong answer, which is open.** `reason()` names the error, where plain Java names the exception. Both say that the call failed. It has a line in the README. |

### Read, with nothing found

| Change | Why it holds |
| --- | --- |
| Short passages | The worker restores the bytes before it makes the key. No call names a passage before that is durable. Bytes that forgetting would take for a result are never one. A run's record holds the names. A deferred call's urge is repeated each second. |
| Cheaper calls from `main` | Recent calls are compared by all their bytes. A larger first buffer moves no chunk's end. The snapshot of properties is the old one, taken sooner. |
| `KeyHasher` | It resets its state for each key, and its test compares every length on both sides of each block's end. |
| The cache of results | An entry is still checked against the whole key. The bytes beside it are only prefetched. |
| One copy of a result | The mark is set in place only in an array that wrapping has just made. Each wrapper adds bytes, so equal lengths mean that there is none. |
| A leader that waits to be taken up | A census closes it, and it greets again. A retirement that is dropped is made up for, since taking it up empties that shard's cache and tells everyone below. Gaining stripes and a lost link both remove it. |

## The tests that lost lines since 6d27e7b0

A script left out imports, layout and renamed classes, which left 44 changed files and one deleted.

| Tests | Verdict |
| --- | --- |
| `RepeatedArgumentsTest`, `SectionScenarioTest`, `SectionsTest`, `SmallValuesTest`, `RowCallsTest`, `SupervisorTest`, `BundleTest`, `LibraryFingerprintTest` and the JSON tests | As strict. They follow new signatures and names. |
| `BusyLocksTest` and `MutationTest` | As strict. Their stand-in dispatchers supply the running call, and no assertion changed. |
| `FrozenLevelsTest` and `levels/1.txt` | As strict. Two classes moved, and `RepeatShard` became `RepeatShards`. No release has had level 1. |
| `ScaleTest` | No old case changed. The limit of 2,000 waits a second is a new case's, which measures 816, and 13,118 without the change. Its cycle is submitted first, has 50 calls and four workers, so it says little of a long one. |
| `HungryCallsTest` | Unchanged since 6d27e7b0. Its five tries are [older](second-opinions-on-0.3.0.md), and its last two runs must still execute each call once. |
| `KnownContainBugsTest`, which is deleted, and `ClocksAndChanceTest` | Stricter. Their expected failures must now pass, the first as a case of `ContainedHeapTest`. |
| `readings.txt` | **A new row failed, and was taken out** until its fix, in 75af0e20. That wrong answer had no line in the README meanwhile. |
| `PermitLockTest`, `ArchitectureTest`, `ReleasedFolderTest` and the benchmark `Flood` | Stricter |
| `BackupTest` | As strict. Its cluster now has a separate hub, so that case no longer restores one without. |
| The fault harness's checks | As strict, and P4 now also times queries and most books. The default round is the same. What follows a restore is judged by B1 alone. |
| Its `forget` | Stricter about the cut. **Narrower** in a long run, where only the first under load frees first answers. |
| The plant `second-commit-wins` | The harness catches it again, with a fault that is only in the round of `--upkeep`. |
| `bin/week` | Its limits are the same, but **it is easier to pass.** The rule keeps two nights, where it kept a fixed time, and heaps leave out the collector's gaps. Both are what it meant to measure. |
| `verify/deploy` | No assertion went, and Slurm's trial has a new one. The JVMs on Kubernetes now use only the first compiler. |

None of the harness, `bin/week` or the deployments was run for this reading.
