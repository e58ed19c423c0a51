# A map's new first answers run side by side, as drafts

**Problem.** A first answer is kept for good, so none may be saved past an item that throws. Since [that rule](calls-out-of-turn.md), `map(items, i -> load(i))` was serial: 459 of 8,000 calls of 100 ms ended in a minute on 160 slots.

Any item may throw, so an item is known to be reached only once all before it have run. Parallel items must therefore run before they may be saved. Only the last option was built.

| Option | Verdict |
| --- | --- |
| Save at once, and give an error if an earlier item throws | The next run would silently take those answers. |
| Rehearse every item without saving, and then run them all in turn at once | Each body runs twice, and the second may throw where the first did not. |
| Save a draft with the sizes and times of its files, and check those later | Copies of a file on two workers differ in their times, and a stale draft would have to run again out of turn. |
| **Save a draft under a key that only this map knows, and then adopt it** | Chosen. |

`Drafts` gives the map a random series, which travels in the routine's name and enters the keys. Each item's call looks for the first answer, and else runs the body under the draft's key. A draft may read files ahead of its turn.
Any other input, any change, any line of a log and [any call that could write one](bugs/draft-reads-log-early.md) stops it. Once the results are in, those before the first throw or stop are offered as first answers, all at once, and the map returns what those offers give.
An item whose draft throws is made again in its turn. A series with a draft left over is never used again. Drafts can be forgotten like ordinary results.

**Measured**, once, with 20 workers of 8 slots on four overloaded cores: the 8,000 calls took 22.9 s, and 2.4 s when they were saved.

**Tests.** In `ItemTurnsTest`, `aMapsNewFirstAnswersReadTheirFilesSideBySide` and `aDraftPastAnItemThatThrowsBecomesNoAnswer` each have a call that waits for a later one, so neither can end in order.

**Cost and limits.**

- A new answer is saved two more times, and a saved one once more in each run.
- Two runs that map the same new calls at once both compute them. If one throws only in the quicker run, the slower one throws too, but has adopted its later drafts.
- A client that dies before the adoption leaves drafts that nobody will use.
- Only `main` does this, and only for 16 items or more, since each series costs every worker three routines. A function's map, `Cluster.map`, and an ordinary function that calls a first answer are as before.
