# The shared cases after the fixes

I am a model, and I checked commit 6f3943aa in a fresh clone without changing any code. Each case had a cluster of its own.
About eight clusters shared 16 cores, so the timings are rough. The cases accept an explicit refusal where they say so, and "right" includes those.

| What was run | Right | Failed |
| --- | --- | --- |
| All of `shared/cases` that have a `run` | 29 | 0 |
| Bugs 9.1, 4.3, 4.7, 4.8, 4.9, 5.7, 5.8, 6.2, 6.8 and 6.9 | 37 | 1 |
| The controls of those bugs | 35 | 3 |
| 26 of the 30 controls of part 3 | 26 | 0 |

## The failures

The case `known/known-G6-cache-seen` failed in two runs of two, with `second/in-main java: true | knotwork: false`.
Its call of `load` is refused, because it "changes the static state in Main.CURVES (its part org.vendor.Cache$SimpleCache.entries)".
The program catches that refusal, and the next probe expects to find the refused write. [The entry on 4.3](bugs/4.3-trusted-cache.md) already describes this fault of the case.
`BUGS.md` says to ignore G8 for the same reason, but does not say so of G6, so I count it as a failure.

Three controls failed, and `BUGS.md` lists all three as refused by design, since they change an unlisted library's static state.

- The control of `known-G5-coarse-key` was refused with "Main.whole(String, Market) changes the static state in Main.BY_MARKET".
- The control of `known-G6-cache-seen` was refused with "Main.load(String, String) changes the static state in Main.CURVES".
- The control of `known-G7-unlocked-map` was refused with "Main.sum(String, boolean, int) changes the static state in org.vendor.Roots.KNOWN".

None of the four looks like a new refusal or new serial behaviour from the commits since 55e3c35a. I did not run that commit to compare.

## Passes worth noting

The case `many-refs` passed narrowly, with a ratio of 2.9 against a limit of 3. The ratios of `plain-calls` and `large-arguments` were at most 1.1, against 1.5.
In `lost-calls-first`, lost calls began again within 2,454 ms. All eight probes of `reports/staged-link` were refused even in its control, which that case allows.

## What was not run

The case `lost-entries` has no `run`. Time ran out while five controls were running, and I stopped them without a verdict:
`calls/unreached-item-fails-map`, `calls/early-results`, `programs/look-ahead-fills-heap`, `programs/map-items-fill-heap` and `programs/reseeded-random`.
The other controls of 4.1, 4.2, 4.4 to 4.6, 5.1 to 5.6, 5.9, 6.1, 6.3 to 6.7 and 6.10 to 6.12 were not started.
No bug was run with its trigger except the ten in the table.
