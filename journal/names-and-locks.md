# One meaning for each word, and checked locks

*This entry describes [work whose code is not in this history](work-that-was-set-aside.md).*

## Names

A review found three words with several meanings. Each keeps the one that most of the code uses.

| Word | It now means | Its other meanings are now |
| --- | --- | --- |
| Loan | A call that a worker has given to a thief | `Cordon` in the guard, and `Sponsorship` in `Shares` |
| Ticket | A top-level call's job and place | A forgetting's *ballot* |
| Marks | The write barrier's bits | A shard's `Horizon`, *tags* in JSON, and *counts* in `CrashCounts` |

A member's *outside mark* keeps its name, since `KNOTWORK_MARKS` and its folder are released.
No stored byte changed. The orders of a forgetting travel as JSON under their components' names, so those changed within wire 3, which is unreleased and links to no earlier one.
About 50 class names are still used in more than one package.

## Locks

A filter was once [freed under its writer](bugs/filter-freed-under-writer.md), because only a comment said which lock a method needed. Now 156 fields and methods in 64 files have `@GuardedBy`, which the linter checks.
A script proposed each field that is used under a lock, and Error Prone then named every use outside it.

| What it named | Verdict |
| --- | --- |
| `Children.initializers` | A race. `inspect` changed this count without its lock, so two threads in class initializers could leave it wrong, and list too few or too many calls. It is fixed. Only the linter holds that, since no gate fits inside `+=`. |
| Lambdas that run under their caller's lock | Sound, but the checker cannot see it. Most became loops or methods, and four methods suppress the check with their reason. |
| `Checkpoints.recover` | Sound, since no other thread has the store yet. It takes the lock anyway. |

These are not marked, and so not checked:

- `store/base/Guard` lets its state be read under either of two locks, which the annotation cannot say.
- Volatile fields and concurrent maps, where a lock only keeps work from being done twice.
- `Inputs.reversing`, `Strand.counted` and `Turn.requests` are written under a lock and read without it, on hot paths.
- `Catalog.codecs` is also set in a copy that nobody else has yet, and `Refs`' `pinned` is never read.
