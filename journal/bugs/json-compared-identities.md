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
With `Comparisons` always saying no, the three in `JsonPartsTest` fail.
`anArrayThatNoFunctionComparesIsPlain` guards ordinary output against streams, grouping and `==` on enums.

**Cost.** The analysis runs in the calling process, and only when a call has objects of one class in two arguments, or its result has a shared or static collection. It errs towards comparing:
`a.get(0) == a.get(1)` compiles to two `Object`s, and so counts for every class. A shell then sees wrappers, or is asked for ids, without need.

**What a second model broke.**

- **A second first answer.** A result's wrappers were honoured when it was passed to a first answer, so the call had another key than under a release that printed none, or than before some other function began to compare arrays.
  A first answer now gets copies, unless the user has given the id. If it may compare them, it is refused (`aPrintedWrapperGivesAFirstAnswerNoNewKey`).
- **Ordinary calls were refused.** `after.get(entry.getKey())` compiles to a look-up of an `Object`, so the difference of two markets with like curves was refused, and results with a shared array of times got wrappers.
  `new HashSet<>(names)` and `distinct()` did the same. Such a look-up, a `keySet()` and a collection that is declared to hold strings, numbers or dates now count only if an argument can bring the class as a key (`curvesThatAreOnlyLookedUpByNameNeedNoIds`).
  A collection that is made in a local variable has no declaration in the class file, and still counts for every class.

Both tests failed without their fixes.

**What only a library compares** (`json-library-twins`). An opaque library is not read. It counts as comparing the ordinary objects without `equals` that it is given, and other ordinary objects are still tried at the two extremes.
A write to an array that is undone before the function returns is not counted either, since nearly every function writes to some array.

Python no longer depends on that guess. It hides wrappers, so it gets them always, except for the JDK's value-based collections (`pythonKeepsAnArrayOneWhoeverComparesIt`, which failed before).

For a shell, and for Python's first answers, no fix in the client leaves ordinary use as it is. Let `twice()` return `{row, row}` and `apart()` return `{row, row.clone()}`. Released scripts rely on both printing `[[1],[1]]`.
A function that is passed that text cannot be right for both if it can tell them apart. So the client must do one of these things wherever it cannot prove that the function is blind:

| Way | What it breaks |
| --- | --- |
| Print the two differently | Every script that reads curves which share their times, in a program that uses Commons Math or Strata. Before a first answer, it also loses the saved key. |
| Refuse the text | Any matrix with two like rows, and any two empty lists, that reach a library. |
| Try every reading | Ten like rows have 115,975, and a first answer may run only once. |

Reading the library gives no such proof, since its generic code compares `Object`s with `==`, as Guava's `Objects.equal` does. That leaves watching every `==`, identity hash and array write on the worker, in the JDK too.
It is possible in principle, but every function would pay for it, and it was not built. [A later fix](json-library-twins.md) found a way to print the two differently that leaves such scripts alone.
