# First answers: one encoding for calls, and an error where an old key cannot be known

**Problem.** A function with `acceptFirstAnswer` was sent its arguments in the encoding of release 0.1.0, and new answers were saved under that release's keys. So it got worse copies than an ordinary function, its caller fetched every `Ref`, and no `Ref` could have its equal parts merged.
Each way of losing an old answer had been met with one more key to try. Where no key could be made, the function ran again without a word. Five of the README's known issues came of this, and clauses of four more.

## Decision

| Part | How it works |
| --- | --- |
| Arguments | They are encoded as for any function. A worker takes their likeness, which is the only key that a body runs under (`worker/call/Relay`). |
| Knowing of old data | A control leader whose ledger has no run notes that the cluster is new. Any other cluster counts as upgraded until `forget --older-than 0s --first-answers`. Clients learn it with the drops. |
| Old keys | Only an upgraded cluster looks under them. A look is a call whose outcome is a failure, so it saves nothing (`values/call/Offer`). The caller makes those keys if it has all the content, and the worker always does. |
| Doubt after an upgrade | If nothing is found and the old key may have been another, the call is refused (`ReleasedEncoding.doubtAbout`). So is any other, [until that build has found an old answer](bugs/upgrade-unlists-cache.md). |
| Doubt after an edit | A note beside a function's answers says which fields of each class their keys show (`KeyedFields`). A call that differs from it, and finds nothing, is refused. |
| The remedy | `knotwork drop --allow-new` ends the doubts about one function, and drops nothing. |

## Rejected

| Way | Fault |
| --- | --- |
| More keys in place of an error | A cache is emptied on its way through another function, and which places had copies depended on the route. Today's arguments record neither. |
| Refusing every new answer on an upgraded cluster | Most arguments are strings, records and arrays, whose old key is certain. |
| Writing the note before the body runs | A body that is refused for changing a field would leave a note, and listing that field, as its error asks, would be refused next. |
| Making old keys only on the worker | Its copy lacks what the caller's listed caches hold. |

## The check

One program passed 27 kinds of value by six routes: directly, through a function, in a `Ref`, in an unread `Ref`, in a long list, and in a long list through a function. It ran under each release, and then after the upgrade. Commit 36bc172 had no `acceptFirstAnswer`.

| Saved by | Answers | Found | Refused | Replaced |
| --- | --- | --- | --- | --- |
| ca269c89 | 156 | 148 | 8 | 0 |
| 17e28782 | 162 | 142 | 20 | 0 |

Twelve of the refused hold a memoizing constant, and one a long relayed list. The other 15 hold one Guava sorted set in several places. For that set's comparator, 17e28782 wrote every name that its JVM happened to know.

## Wrong guesses

- I took the released encoding for certain wherever it loses nothing. But 17e28782 [distrusted it for a Guava value in two places](bugs/upgrade-shared-part-loses-first-answer.md), and used its own. The check showed that for long lists, and short ones then got the same doubt.
- A bundle kept only the drops that name its functions, and `main` was loaded before it had any. Each hid the upgrade, and the fixtures caught both.
- The likeness of arguments with a `Ref` used to name every constant of the program. As the only key it may not, since a new reader of a field would change it. Two like markers then make one call, so the likeness now numbers the objects in `Ref`s, and a result refers to its caller's own. A `Ref` in a result cannot, so the second such call is refused.

## Cost

These are single runs on three cores of a busy machine, before and after.

| Work | Before | After |
| --- | --- | --- |
| 3,000 new first answers, three times | 1,326, 529, 626 ms | 1,241, 636, 604 ms |
| Storing and reading a `Ref` of a million records, four times | 5.2, 2.2, 2.2, 1.5 s | 6.2, 4.1, 3.8, 3.1 s |

The second is the price of [merging equal parts](bugs/2.5-equal-but-not-shared.md), which hashes each record beyond 256 KB by itself. Arrays of numbers pay nothing.
A new first answer also looks up one note for each class in its arguments, and numbers each mutable object in its `Ref`s.

Encoding those records alone takes 0.7 to 0.9 s unmerged, and 2.4 to 2.9 s merged. Over half of a profile's samples are in the tables of parts, and a tenth in SHA-256. A `KeyTable` and one reused digest gave 2.3 to 2.9 s, and were dropped.
Merging fewer parts would bring back two calls for equal values.

## A second check

Another model repeated the check with real builds of both releases, after the changes to copies and to turns.

| Trial | Result |
| --- | --- |
| About 75 more kinds of value, by six routes | None was replaced or refused. Nor was any of 447 new calls, on either upgraded cluster or a fresh one. |
| Ten cases through a `Cluster` client, and nine through JSON | All were found. |
| New functions elsewhere that compare constants, lock, reflect and use parallel streams | All 60 answers stood. |
| Nine of the tests, on the commit before the redesign | Seven failed. |
| An edited list of caches | [It could lose an answer](bugs/upgrade-unlists-cache.md). |

A client that swapped the client jar for the installation's whole `lib` lost the answers of functions that take a `List`. The stress model is in there and has a list class, so that swap changed their identity, until [those jars were left out](bugs/upgrade-fat-jar-loses-first-answers.md).
A function that takes an `Object` can cover resources too. Like one that calls a library, it is then refused until it finds an old answer, even if it is new or its jar is unchanged.
The store could prove a jar unchanged if a library's index had a new version number, but unfinished calls of an earlier release need their bundles to keep their keys. That was not built.
