# Stopping a call that nobody wants

## The problem

A cancelled call learned of it only at its next call. Newton's method with no root never makes one, so it kept its core until the worker was
restarted, and a later run took three to five times as long.

## Options

| Option | For | Against |
| --- | --- | --- |
| Replace the worker's JVM | It stops anything. | One analyst's Ctrl-C would restart every worker under the nightly run. |
| JVMTI's `StopThread`, through the foreign function API | No weaving, and it reaches the JDK's loops. | It can throw in the middle of any shared structure, and a JVMTI environment slows every later switch of a virtual thread. Not built. |
| A volatile flag, read in each loop | Simple. | It ends hoisting and vectorizing in numeric loops. A plain flag would itself be hoisted. Not built. |
| **A mutable call site, called in each loop** | Compiled code contains nothing of it until it is changed. | Changing it discards the compiled code of every program on the worker. |

We took the last, and keep the first for what it cannot reach: the JDK's own loops, native code, and code under a lock or in an initializer.
The call site changes only once an unwanted call has gone on for 1.5 s, so an ordinary cancel never pays for it. Checks at the start of lambdas and before
a method's calls of itself were needed too, for an endless stream and for an exponential recursion, which have no loop of the program's.

## Endless recursion

It took 31 to 60 s to reach the depth limit of 50,000. On two workers of a busy machine, with new JVMs unless said:

| Change | A chain | Two branches at each level |
| --- | --- | --- |
| Past a depth of 2,000, with no duplicate in as many calls, begin a call without waiting for its grant | 11.8 s, 14.6 s | The heap filled |
| Count those calls against the window; fail the deep parents in the scheduler, without waking each to rewrite the trace | 9.8 s | 11.5 s |
| The same, on warm JVMs | 3.8 s | 7.7 s |

We had guessed that the way down was the whole cost. Once it was quick, the way back took twice as long: each level decoded, extended and encoded
a trace, at about 200 us. The first change alone also broke the budget, because the rule that opens one call when nothing moves looked only at
claims that were waiting for an answer, and there no longer were any.

Beginning before the grant can run a call twice if it turns out to be saved. It is bounded by one round trip's worth of calls, and needs a chain with no duplicate in 2,000 calls.
