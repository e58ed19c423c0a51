# JSON lost identities that a function compared

**Problem.** Four known bugs had one cause: JSON is a tree, and each earlier fix guessed from where an object stood whether its identity mattered.

| Bug | What arrived |
| --- | --- |
| `json-array-twins` | Copies of a shared or static array or collection |
| `json-some-twins` | Copies, where the answer was the same with all like objects apart and all as one, but not in between |
| `json-returned-twins` | Two objects, where an earlier call had only returned two that might have been one |
| `json-first-answer-copies` | Copies of parts, and a reordered `HashMap`, because first answers must keep their keys |

**Fix.** One question now decides: may this function's code compare objects of this class? `ComparedTypes` finds the static types at each `==`, field write and searching call of the JDK in the function's reach, and `Comparisons` matches them with the class.
It replaces `IdentityUse` and the rules about whole arguments and items.

- A shared or static array or collection is printed in a wrapper with its id, if any function that can be passed it may compare it. Python hides the wrapper, and labels lists as it does dicts.
- From a shell, one pair that may be compared is tried both ways, which is all the ways. More are refused.
- Like objects that are returned together carry `"@like"`.
- Before a first answer, a shared object that may be compared is refused wherever it stands. So is a table that was printed with `"@ordered"`, if a new one has another order.

**What was rejected.**

| Idea | Why not |
| --- | --- |
| Wrap every shared array | Curves that share one array of times are ordinary, and every script that reads them would break. |
| Try like arrays both ways in every call | Each call with two empty lists would run twice, and the ways between would still be missed. |
| Refuse unless the code is proved blind, as `IdentityUse` did | Any use of a list defeated that proof, so two days' positions could not be passed. |
| Watch `==` on the worker | It would slow every function for the sake of a few calls from a shell. |
| Refuse a first answer every `HashMap` that is not in a new table's order | That is nearly every dict that is written by hand, and for those a new table is what Java gives. |
| Give first answers the faithful arguments on clusters with no old data | The same script would have two keys, and which it got would depend on the cluster's history. |

**Tests.** The four tests in `JsonPartsTest` and `JsonConstantsTest` were expected failures before. The first answer's now expects a refusal, and then the right answer with ids.
`anArrayThatNoFunctionComparesIsPlain` guards ordinary output against streams, grouping and `==` on enums.

**Cost.** The analysis runs in the calling process, and only when a call has objects of one class in two arguments, or its result has a shared or static collection. It errs towards comparing:
`a.get(0) == a.get(1)` compiles to two `Object`s, and so counts for every class. A shell then sees wrappers, or is asked for ids, without need.

**Open** (`json-library-twins`). An opaque library is not read. It counts as comparing the ordinary objects without `equals` that it is given, and other ordinary objects are still tried at the two extremes.
Counting it for arrays and collections too would wrap them in every program that uses Commons Math or Strata. A write to an array that is undone before the function returns is not counted either, since nearly every function writes to some array.
