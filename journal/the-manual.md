# The manual

## The problem

At 6d27e7b0 the pages under `docs/` had 43,115 words by `wc -w`, and the changelog 11,415. Each fix had added its own rare case, so a rule and its exceptions looked alike.
The page on values had 3,373 words, most of them about cases that are refused. The architecture page named about 100 classes, but gave one line to a module of 37,000 lines.

The goals were 24,000 words in all, one page of under 1,500 words for what a function may do, and a changelog of upgrade steps.

## Options

| Option | Outcome |
| --- | --- |
| Tighten the sentences | Not tried again. [The last cut](details-cut-from-the-manual.md) had found many of them too dense to follow already. |
| Move the rare cases to an appendix, or into this journal | The last cut copied 16,000 words here, where nobody keeps them true. The history has the old pages, at 6d27e7b0. |
| Write each page anew from its task, and leave each refusal to its error | Chosen |

## How each passage was judged

All the sentences in the product's string literals were listed first, about 14,600 words of errors and help. Each passage of the old manual then fell into one of four kinds.

| Kind | What became of it |
| --- | --- |
| What a user must know before writing or deploying, and whatever fails silently: promises, unchecked inputs, limits, costs and steps | It stayed. |
| A rule that only a refused program meets, and whose error gives the cause and the remedy | It went. Most of the cut in the pages on values, inputs, reruns and JSON is this. |
| How a mechanism works, such as the thresholds for a sick node, or the rules for a member that starts in doubt | The effect stayed. The code and its journal entries have the rest. |
| A second copy, such as an option that two pages explained | One stayed. |

The errors were compared with the old rules by reading that list. Only ten refusals were also provoked on a cluster, in one program beside several of the new examples, and each error gave its remedy.

The first draft came out 2,500 words under the goal, and had lost things that no error tells, such as the heap that child processes take and the members of a streamed request. A second pass over the old pages put about 800 words back.
Some small numbers are still gone, such as the frames that a long trace keeps and the time after which each kind of sick node is tried again.

## What moved

- The pages on testing, stripes and sick nodes joined those on running programs, deploying, operations and monitoring. Python and JSON got a page of their own.
- The README's table of pages is ordered by what a reader wants to do.
- The architecture page begins with what each package owns, and names classes only along one call's path and at each mechanism's entry.
- The changelog's tables of refusals are grouped by remedy. Rows that a later release replaced are gone, such as the rules for functions that write files, and so are the lists of fixes.

One mistake had come back since the last cut: the manual said that starting on empty folders loses only saved work. It also loses first answers, submitted runs' files, revocations and the audit record.

## The result

| Words by `wc -w` | At 6d27e7b0 | After |
| --- | --- | --- |
| `docs/`, without `performance.md`, which is rewritten with its figures | 40,802 | 21,413 |
| `functions.md` | 1,421 | 1,043 |
| `architecture.md` | 3,651 | 2,511 |
| The changelog | 11,415 | 3,245 |
| The README | 1,962 | 1,507 |

A script checked every link and anchor, and every package and class that the architecture page names. `ReadmeTest` checks only that a link's file exists.

**A model that knew only the README and the architecture page named the owner of eight changes in ten,** judged by the package with most changed lines. Two of those were ties. Its first program, a credit model, ran at the first try and printed what plain Java does.
It put the hashing of short arguments in `values`, which owns keys, where the change was in `worker/slot`. It put a contained function's full heap in `worker/call`, where most lines were in `worker/core`. Both guesses follow the page, so the code is what surprises.
Some owners would be hard to guess. For example, 895b478f hashes short arguments in `worker/slot`, while the page gives keys and digests to `values`.
