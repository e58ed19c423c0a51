# The upgrade replaced a first answer whose large argument came through another function

**Found by** an independent tester (a model).

**How it showed.** `main` passes 15,000 parsed records to an ordinary function, which hands them to a first answer. After the upgrade from ca269c89, the same jar read its file again.

**Cause.** The [fix for equal arguments](2.5-equal-but-not-shared.md) merges the equal parts of an ordinary call's arguments, so the worker's copy shared parts that the original did not. A released key shows that sharing beyond 256 KB.

**The same mistake elsewhere.** A function that reaches no first answer may return its argument, bare or in a `Ref`, to a caller that does. A first answer whose arguments hold a static array also got them merged, and may call another.

**Fix.** In a program that has first answers, arguments are merged only for an ordinary function that reaches none, and whose result can hold no other object.

**Rejected.** Merging for the key alone, and sending the arguments as they are, differs only where a function is given both forms. One caller would then get a result with the other's sharing, and lose its first answer.

**A wrong guess.** A `Ref` counts as a leaf of an encoding, so the first rule took it for a result that holds nothing.

**Tests.** `RelayedKeysTest` failed for a call, a result, a `Ref` and the static array. `FirstAnswersTest` has a new folder that ca269c89 wrote.

**Cost.** Such a function runs twice for equal large arguments that differ in their sharing, as it did under ca269c89. The first answer below it is still one.

**Limit.** A jar with no first answers still merges. If it computes a result that a jar with first answers then shares and passes to one, the old answer is missed. This was reasoned, and not tried.

## What was left: `upgrade-relayed-copies`

Nine kinds of element, in short and long lists, were then sent to a first answer by seven routes, under ca269c89 and after the upgrade. Of the 126 answers, 119 stood.
The other seven had long lists with one object in many places, of a class with `equals` that is not deeply immutable or that holds a constant.

That release made a copy of such an object for each place in the first 256 KB of every encoding on the way. The object now stays one, as in plain Java. If the list is reordered or shifted, some of those copies lay beyond 256 KB in the key, which shows them.
Which places had copies depends on the route, and today's argument does not record that. Using the old encoding on the way would find the answer, but would bring back wrong results for `==` and for changes to such an object.

**Fix.** Since [the redesign of the keys](../first-answer-keys.md), such a call is refused on an upgraded cluster if nothing is found. The expected failure in `FirstAnswersTest` now checks the error and its remedy.
The limit above is gone too, since a program that keeps its sharing has other identities than one that merges.
