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

**Left open,** in `KnownFirstAnswerBugsTest`. A first answer outlasts an ordinary callee's forgotten draw. It may not be ended, and to refuse it would let a `retain` rule fail sound runs, so the draw would have to be kept.
Nor is a draw seen if a library makes it. A tester found the same for a time budget, a returned duration, and an argument's callback. A restore from copies of different moments can likewise keep an outer first answer without the inner. The times are by workers' clocks, so one that is ahead leaves a gap of that length.
