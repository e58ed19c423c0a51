# Can a first answer's deed be made to happen once?

A function that accepts its first answer may use a socket, a process or native code. Its worker can die or be paused between such a deed and the commit, and another worker then runs the body again.
The claim was that no fence can help. These attacks on it were reasoned, and only the first was ever built.

| Attack | Where it fails |
| --- | --- |
| [A short lease](tenure.md), checked before each deed | A pause can fall between the check and the deed. A child process is not checked at all, and the test for that failed as long as the lease existed. |
| A watchdog beside each child, which kills it when the lease runs out | A frozen machine stops the watchdog too, and the child may wake first. A request that has been sent cannot be called back. |
| Killing children when their worker dies | It prevents no deed that is already done. A pause is no death. |
| Saving the deed's result before going on | The gap only moves to just after the deed. |
| Saving an intent before the first deed, and failing any copy that finds one | This does give "at most once". But Knotwork cannot tell a query from an order, so each lost worker would fail the calls that only read a database, against the promise that lost work is reassigned. And the caller still could not know whether to try again. |
| A token that the other side checks | It works, and needs nothing of Knotwork: pass an order's id as an argument. That is what "safe to repeat" means. |

The argument stands. Take two histories in which a worker falls silent, in one just before its deed and in the other just after. The cluster has the same messages in both. Running the body again repeats the deed in one, and not running it loses the deed in the other.

So the fence is deleted, and the manual states the limit. Files are out of it, since no function may change one. The call still has one value: `LateCopiesTest` pauses a worker whose body has a child, and checks that the other's value stands and that the child is killed on waking.
