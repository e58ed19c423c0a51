# The fixes since b22d2ae0

A tester (a model) read the fixes as they landed, and tried them on the real system. Each case takes a built checkout, and has a control (`CONTROL=1`).
Three of the six were caused by a fix. The rest are twins that a fix had missed.

| Case | Promise | What showed | Seen | Now |
| --- | --- | --- | --- | --- |
| `mending-prunes-kept-backups` | `--keep` | **Lost data, new in 39a0f6a6.** Three monthly backups were taken with `--keep 12`. The first backup after a restore deleted them all. | Once, at 73a7be9d | Fixed |
| `map-mixes-across-forget` | B12 | A `forget --first-answers` came between two items of one `Cluster.map`, whose sum was -39,597 for 0. There is a notice, and the status is 0. | 2 of 2, with the fix for `record/freed-answer-mixes-call` | [Fixed](../../bugs/map-mixes-across-forget.md) |
| `narrowed-get-copies-constant` | B12, V5 | A contained lambda of an interface that declares `Double get()` got a copy of a constant: 8,877 for 9,000. | Once, at 913bc705, in a larger program | Fixed |
| `submit-misses-variables` | B12 | A submitted `main` silently lacked its submitter's `TERMINAL_RATE`. It also reads a variable that only the worker has. | Once for the first, twice for the second | The first is fixed. The second stays, since that is how `main` gets a secret, so the case still fails. |
| `report-list-refuses-client` | F8 | **New in ec3f67e7.** A sound client was refused, because a class had a memoized constant and an unrelated static list. | Once, at 73a7be9d | Fixed |
| `stale-calls-slow-map` | None. It is a cost. | **New in 58572eed.** A map whose calls never end on stale values took 70 s, where b22d2ae0 took 22. | 3 of 3 pairs of runs, in two forms | Fixed: 9 s |

The controls of the narrowed `get` and of the slow map were not run. An interface that does not narrow `get` was right, and so was the map's earlier build.

The fixes were tried on a merge of their branches, shortly before they landed.

## Causes

- `Pruning.backupsBefore` judged the backups of another past by their age alone.
- `FreedAnswers` fails a mix of two answers only under `run`. A map fails across a `drop`, but not across this.
- `ContainSites.lambdasIn` wanted the very descriptor of `Supplier.get`, where `Containable` took any `get`.
- `Variables.OF_MACHINE` had `TERM.*`, and `standFor` looks only at the submitter's names.
- `LateUses.reads` took a whole initializer, with the fields that it only sets.
- `MapRun` took a sound item's wait behind kept stale calls for the length of a call, so its patience grew.

There is also a small needless refusal with no case. `git` exits with 129 on a mistyped option, and `Processes` takes that for a signal, so a first answer that handles it fails after three runs.

## What held

- The README's program, and six of the trial models, gave plain Java's output.
- Four runs at once, with large results, forks, stopped maps and `contain`, on workers of 320 MB, gave plain Java's digests through three kills and two freezes, twice.
- Half-built objects in six forms, and `Ref`s that are filled in a loop in four.
- Contained overflows through `finally`, resources, maps, forks, loops and cycles.
- No first answer of a stale call was saved after a trial was given up.
- Forks that are joined twice, late or from a map, and 10,000 large ones under a lock.
- First answers that take tables of enums, Python's sets in 15 positions, local pools and scoped values.

## Leads

- Python's `map` across a `forget --first-answers`, which by reading mixes too.
- A variable whose name suggests a secret, and that the submitter and the worker have with different values.
- A constructor in a large library that lets its object escape. `LateFields` reads only the authors' classes.
- The fixes for certificates, the pause for disk and S3 were read in part, and not run. The servers' queues, the hangs and the reports were not read.
