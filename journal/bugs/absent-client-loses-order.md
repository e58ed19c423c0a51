# The calls of an absent client lose their order

**Found by** a model, by reading [the rule of turns](../calls-out-of-turn.md).

**Fixed: a busy loop.** While a client might still come back, which lasts 5 or 15 seconds, the control leader dealt each stopped call again at once, and ahead of the rest. Two calls began 1,228 times.
They now wait until the client is back or has been given up (`OutOfTurnTest.aStoppedCallIsNotRepeatedWhileItsClientMayComeBack`).

**Fixed: the order.** After that they were all dealt as if their turn had come. So one took its first answer although an earlier item threw, or before a consumer had written its file.

Two promises seemed to conflict. P4 says that an accepted call finishes although its client dies, and only the client can say whether and when plain Java reaches the call.

| Option | Verdict |
| --- | --- |
| End every stopped call unmade | It is never wrong, but any detached map whose items share one unread curve would stop. |
| Deal them in the order of their tickets | Tried items send their calls in any order, a refused job is overtaken by later ones, and a finished job leaves no trace of its throw. |
| Take the client's `Urge` for a turn | It comes after 300 ms, is not logged, and is also sent for a fork whose parent has gone on. |
| **Send each call's place in its map** | Chosen. Only this one was built. |

A call has a `Place` only if nothing but earlier calls lies before its turn. The leader keeps which places have returned (`Returns`), and logs that before it logs an answer, so a new leader never takes a throw for a return.
A gap, be it a throw or an item that was never sent, gives no turn. At first a result that had asked about a file was a gap too, since only the client can confirm it.
That stopped a detached map which asks for any file, so the workers' disks now have the last word when there is no client.
When only stopped calls are left and none is due, they are tried once more, since they may have needed a first answer that is saved by now. Then they are withdrawn, and the run's log says so.
That is what plain Java does: a program that dies never makes the calls that follow its own code. It is also what already happened to a plain loop's early calls.

**Not covered.** If no call has a place, as in `map(items, i -> f(i) + 1)`, all that need a new first answer are withdrawn. The leader remembers 64 maps for each run.

**Tests.** `AbsentClientScenarioTest`, and `OutOfTurnTest.noFirstAnswerIsTakenPastAnItemThatThrowsOnceItsClientHasGone`, which was expected to fail before.
