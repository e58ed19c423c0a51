# The calls of an absent client lose their order

**Found by** a model, by reading [the rule of turns](../calls-out-of-turn.md).

**Fixed: a busy loop.** While a client might still come back, which lasts 5 or 15 seconds, the control leader dealt each stopped call again at once, and ahead of the rest. Two calls began 1,228 times.
They now wait until the client is back or has been given up (`OutOfTurnTest.aStoppedCallIsNotRepeatedWhileItsClientMayComeBack`).

**Open.** After that they are all dealt as if their turn had come. So one takes its first answer although an earlier item threw, or before a consumer has written its file.

Two promises conflict here. P4 says that an accepted call finishes although its client dies, and only the client can say whether and when plain Java reaches the call.
Ending such calls unmade would give no wrong answer, and deletes code. But then any detached map whose items share one unread curve would stop, which is common, whereas the wrong answer needs a file that changes later.
Dealing them in the order of their tickets would mend only a throw, and not always, since tried items send their calls in any order.

`OutOfTurnTest.noFirstAnswerIsTakenPastAnItemThatThrowsOnceItsClientHasGone` is expected to fail.
