# `diff --runs` said what was not so

**Found by** a tester, which was a model, in plain use at 6d27e7b0.

| How it showed | Cause | Fix |
| --- | --- | --- |
| "The result is the same", of a multimap that doubled, a reordered ranking and small statistics | No change that the walk could name was taken for no change. | Bytes decide. The walk also reads transient fields and a linked map's order. |
| A quote was the only cause, where an edit had halved the book. | Edits were printed only for the last call. | Those of the calls above are named too. |
| 1,498 of 1,500 calls differed between two equal Python runs. | Over 1,000 calls were compared by number. | Calls with equal arguments are paired wherever they stand. |
| A move of 10,000,000 was left out for five moves of 1. | A changed date counted as infinite, and the walk stopped at 1,000 changes. | All numbers are added up, and nothing else counts. |
| A call that both runs made had "moved" when a window rolled. | `partnerOf` took the same number, and always took some call. | Equal arguments come first, and a guess is marked. |
| "Only run A made it", of a call in a `@Cache` field's loader | Both runs shared a copy of the program. | Each `RecordedRun` loads its own. |
| Five calls "could not take the saved one" in a run with no executions. | A changed resource was taken for a certain edit. | `Edition.Edits` keeps possible edits apart. |

The same mistake was found while fixing: equal outcomes that name a part of different arguments were called the same. [The design](../checked-explanations.md) has the options.

**Tests.** `PlantedChangesTest`, and `ChangesTest`, which plants a number in 300 seeded values.

**Still open.** Python's `map` and `Cluster.submit` record calls in the order of their answers. `diff` no longer depends on that, but `--child N` does.
