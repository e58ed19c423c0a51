# A first answer gave its caller Guava's serial proxy

**Found by** an independent tester (a model).

**How it showed.** A first answer's result holds its argument, which is an `ImmutableSortedSet` or an `ImmutableMap` of one entry. The caller gets Guava's internal `SerializedForm` in its place, or a `ClassCastException`.

**Cause.** In the released encoding, the encoder gives a number to the proxy, and the decoder gives it to the object that the proxy resolves to. The result refers to the argument by that number.

**Fix.** The caller's table of numbers says what each proxy stands for. No bytes change, so answers that are saved already are read rightly too.

**Test.** `MemoizingConstantsIT.aFirstAnswerGivesBackTheGuavaCollectionThatItWasPassed`.

**Cost.** A first answer's caller keeps a small table of the proxies in its arguments.
