# 11.5: a first answer that was not found was silently made again

**Found by** testers, which were models, in four cases. In each, a call that had 100 later got 200.

| Case | Cause | Fix |
| --- | --- | --- |
| An unused record implements a parameter's interface. | The lasting identity covers all that might run, and a miss meant "compute". | Each answer has a `Sibling` note, under the function's `PlainCode` and the arguments. A miss that has one is refused, and names the `drop`. |
| Another function formats a string, and the next caller has another locale. | The stamp listed all that the program had read on that worker. | It lists the call's own `Bindings`. |
| A submitted run's next attempt has another `user.dir`. | The stamp bound the caller's folder, although the function got the worker's. | What describes a machine binds nothing, and nor does the number of cores. |
| A restore, or [a `forget`](forget-splits-first-answer.md), takes the lasting record and leaves the entry. | Both were the answer. | An entry is now a recomputable copy, whose key changes whenever first answers may have gone. |

**Sure and possible reads.** What an initializer, a cache, another thread or an ordinary callee has read may have come into an answer, and nothing says whether it did.
To share that answer could be wrong, and to make another could be a second answer. So the answer is stamped with both kinds, and its note with the sure ones alone.
A caller who differs only in a possible one finds the note and not the answer, and is refused. The stamp's form is unchanged, and all that an earlier release listed counts as possible.

**Two builds at once** can both miss the note and run. The first to write it wins, and the other's answer is never served.

**Rejected.**

- To serve the sibling after an edit that only adds code. A new override changes what runs, and the copy would be a second record.
- To write the note before the body runs. A body that fails for want of a library would then be refused once the library is added.

**What the fix broke.** A tester found that a function which covers all code, as by parsing XML, is refused after any edit, and that only a `drop` helped, which then refused the other analyst's build.
`--allow-new` with the function's name now lets each build have its own. I had rejected that, because a first answer that has called the function can then disagree with it.

**A wrong guess.** Noting each read would not have been enough. `Defaults` answers a repeated read without noting it, so the second call to read a locale would have had no binding.

**Tests.** `OneFirstAnswerTest`, which grew from four expected failures.

**Cost.** A new first answer takes one more look-up and one more small record. A saved one is relayed again after the upgrade, and after a `forget`.
A library's upgrade, or an edit to an implementation that arrives in an argument, now needs a `drop`. A function that really gets the locale through an ordinary callee or a static field needs `--allow-new` for a second locale.
The first read of a default in each first answer walks the stack.

## A second fix

| What was left | Fix | Test |
| --- | --- | --- |
| An edit to any resource replaced the answers of a function that reads one. | Resources have left the note's key, so the edit is refused like any other doubt. | `anEditToAResourceDoesNotReplaceOne` |
| An answer of commit 02897ca5 has no note, so an edit elsewhere replaced it. | Its key is a digest, and its value names neither function nor arguments, so no note can be made for it. But the cluster knows that it may hold such answers. A build makes no new one until it has found an old one of that function, or an operator allows it. | `FirstAnswersTest.oneOfTheLastReleaseIsNotReplacedAfterAnEditElsewhere` |
| One that parses XML or uses the network was refused after any edit. | Those parts of the JDK reach a program's classes only as a library does, and now count as one. The old key is still looked under (`Step.FORMER`). | `anEditElsewhereCountsOnlyForOneThatUsesReflection` |
| A formatter in any class refused a second locale. | An initializer's reads bind only the functions that can use its class. | `aLocaleThatOnlyAnUnrelatedInitializerReadsSetsNoCallerApart` |

**Reflection is still refused after any edit, and that has no fix.** Such a function can take a method's name from the file that it reads, which is gone by the time of the edit. So two programs with the same code can have run different methods.
To serve the answer is wrong if the edited one ran, and to make another is a second answer if it did not. Only a list of what ran would tell, and no saved answer has one.

**Cost.** An upgrade from 02897ca5 needs one `drop --allow-new`. An edit to a resource that a first answer really reads needs a `drop`.
