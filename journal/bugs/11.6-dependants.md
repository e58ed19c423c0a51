# 11.6: a result did not know what it was made from

**Found by** testers, which were models, in five cases.

| Case | Cause | Fix |
| --- | --- | --- |
| A `forget` frees a random draw or a first answer, and keeps its newer parent. | Nothing tied the two. | A result carries its `Origins`: the time of the oldest draw, and of the oldest first answer, that it came of. An ordinary one from before the cut is made again. A first answer is refused until `drop --keep` or `drop`. |
| An edit replaces an inner first answer, and keeps the outer. | [11.5](11.5-second-answers.md) | The inner one is refused, and its `drop` reaches the outer. |
| `drop` ends a first answer that took the other branch. | A call on any path counted as certain. | Only a call on every path does. The operator decides the rest. |
| `drop` misses a caller by reflection. | Reflection was left out. | It counts as "might call". |
| A run prints the old value and then the new. | It only renewed its salts. | A `main` that may have used the dropped function fails at its next call. A `Cluster` or Python client, whose calls each stand alone, is told and goes on. |

A drop is in first answers' keys, so the new rules are a new kind of salt (`Drop`), and earlier drops keep theirs.

**How the cut reaches workers.** It is a line among the salts, and so part of the bundle. Only a program in which a function may call one that draws gets it (`Draws`).

| Rejected | Fault |
| --- | --- |
| A new salt for every caller of a draw, at each `forget` | A `retain` rule would end young results eight times in each age. |
| To tell workers the cut through the hubs | A parent that is running at the cut is stale when it ends. To turn it down never ends if it runs longer than the rule's age, and to accept it keeps the bug. With one cut for each bundle, its own caller takes it and later ones do not. |
| To refuse every first answer that calls another, after a partial `forget` | It refuses those that were made wholly after the cut. |

**Tests.** `DependantsTest`, and `DiscardedResultsTest.anOpenRunFailsIfItHasUsedADroppedFunction`. That replaces a case which required the mixed output.

**Cost.** A result with origins is 31 bytes longer. A program whose functions pass on draws is loaded again after each `forget`. More drops need an operator's decision, and a drop can fail a night's run.

## A second fix

The first left three ways to disagree. A tester, which was a model, found most of the first.

| What was left | Fix | Test |
| --- | --- | --- |
| A draw by a library or by an argument's callback, a returned duration, or a time budget | `Draws` had read only the authors' code. Every class but a logger's now reports a draw as it happens (`DrawSites`), and any reading of a clock counts. | `DrawsTest.aNewerParentGoesWhoeverMadeTheDraw` |
| A first answer outlasted an ordinary callee's forgotten draw. | A result that has drawn is saved like a first answer if one might call its function. If another build saved it, and it has gone, the first answer is refused. One `drop --keep` settles that for good, since a `retain` rule moves the cut all the time. | Two more in `DrawsTest` |
| A restore, or a lost shard, kept a parent without its child. | `Origins` hold the ticket of the last mending. A result that came of a draw or a first answer before a later one is made again, or refused if it is a first answer. | `RestoreTest.nothingIsServedThatCameOfALostDrawOrFirstAnswer` |

| Rejected | Fault |
| --- | --- |
| To count every function that calls a library as drawing | A young random parent would get a second result because an old and repeatable child had gone. |
| To keep every draw | `forget` would free nothing of a Monte Carlo run. |
| To have a first answer pin the draws that it used | It knows only its own callees' keys, and the draw may be any depth below. |
| To treat a mending as a cut at the present time | Cuts only grow, and a caller raises its origins to the cut. Later and earlier cuts of `retain` would then be missed. |

**What it broke.** `RetentionTest` kept 509 records for 310. The first guess was a new bundle at each pass of the rule, but narrowing that left the same 509. The second was the inner `Ref`s in the cache of the `Inventory` that `LikeCalls` takes, and emptying that at a census was not enough either. A census now empties the likenesses of `Ref`s too, and reading a `@Cache` field is no draw. The cause was not isolated.
And a first answer that used the network counted as calling every function, so all the program's draws would have been kept. Calls by reflection now fall to the refusal.

**Cost.** A result that has read a clock is 39 bytes longer, and a program with libraries is loaded again after each `forget`. An open run [held each of those copies](open-run-hoards-programs.md).
A function that only logs its duration cannot be told from one that returns it. So below a first answer its results stay until `forget --first-answers`.
After a restore, even from one moment, a parent that draws and also came of a draw gets a new result, and nested first answers need a `drop --keep`. No copy says whether it is complete.

**What has no fix.**

- Native code and the JVM's identity hash have no call to watch, and the JDK's own draws, as through reflection, cannot be told from those that it makes for its tables.
- A first answer outlasts an update of the JDK or an upgrade, and an ordinary result must not, since it may then be wrong. The callee is then another function, with a draw of its own.

The times were at first [by workers' clocks](worker-clock-outlasts-forget.md).

With that third try the records went. The test then failed at its next step, which tells a worker's restart by a random number in a static field: the client's program has libraries, and so is now loaded again at each pass. That is a cost of the fix, and no restart. The step now compares the worker's process id.
