# Containing bad programs

All figures are from one 32-core machine that was busy with other work (load 45 to 115), so they are on the slow side.

## Who holds a suspect's claim

A call that may have killed a worker runs next in a child process. At first the worker lent the call to its child as to
a thief: it released the claim, and the child claimed it. Reading that against the hub showed that a released key goes to
the next waiting worker, which would lend it to a child of its own. One key with waiters on 800 workers would start 800
JVMs. A client's lambda has no key, so it could not be lent at all, and was dealt again for ever.

Now the worker keeps the claim, sends the frame down a socket, and commits what comes back. Lambdas go the same way.
The price is that the worker must watch its child, since a frozen one would keep the claim for good. We first killed a
child after 5 s of silence, and that killed one that was only collecting garbage. It must now have used no CPU either.
The simulator found the other slip within 40 seeds: the child lent away a call whose claim was its parent's.

## When to start a child

| Loss, with 50,000 callers attached | Where the call ran next | Running again after |
| --- | --- | --- |
| Worker killed | A child | 1.7 s and 2.5 s |
| Worker frozen | Another worker | 4.0 s, which is the time for which silence is borne |
| Worker, hub and shard leader killed | Another worker | 1.1 s |
| All three frozen | Another worker | 2.7 s |

Nearly all of the first row is the child's start, which took 1.7 to 3.3 s in other runs. Paying that after 4 s of
silence would miss the aim of 5 s, and a frozen worker is hardly ever a call's doing. On a large cluster a lost worker's
top-level calls scatter, so each loss could start a JVM on many workers. So these two kinds of loss count as half, and
a true killer costs two workers there. A cluster of under four cannot spare the second, and pays the start.

That line was at sixteen until 12 one-slot workers on 6 busy cores lost one under load. All 11 survivors started a child at once, and calls stood still for 22 s, where 17 workers
took 2.8 s. Since a worker now comes back from any crash but SIGKILL, the second costs little. Hubs also used to guess the fleet's size from their own workers, so the control leader now tells them.

Two losses were still too few. One of 12 busy workers holds thousands of parked parents, so hundreds are on the next victim too, and a second kill 26 s later started nine children
and cost 13.1 s. The reason for the line at four was that a killer should leave half of the fleet, so that is now the rule: a call may be lost with half as many workers as there are, up to four.
A true killer costs a large cluster four restarts, where it cost two. With five kills of one call's holder on 6 cores, the longest wait fell from 10.6 s to 2.9 s, with [a quicker child](starting-children.md) as well.
We considered sparing calls whose losses were far apart, but a call that crashes after 26 s looks the same. A rule that counted workers that fell silent together as one loss went too, since
[a late worker is given nothing](silent-peers.md).

## Running out of heap

The error goes to whichever thread allocates next. With four calls that each filled a 256 MB heap with small objects,
it hit the runtime's own threads on two workers of four. Halting then would let one function with many arguments end
the fleet before any call was a suspect. The options:

| Option | Why not |
| --- | --- |
| Carry on | A half-done queue operation can hang the scheduler. |
| A reserve, freed on the error | The call goes on to use it too. |
| A lower limit on time in the collector | A bare JVM took as long to fail: 1.3 s against 1.5 s on 256 MB, 5.3 s against 4.9 s on 1 GB. |
| A supervisor process | The process id in `cluster.json` would no longer be the worker's. |

So the worker runs its own command line again, with everything linked beforehand. All four calls ended in errors,
and 200 innocent ones finished, in 33 s with no worker lost. An innocent body can be the one that is hit, and may catch
`Throwable`, so such handlers are woven to report the error.

A child used to pass on the error of a call that ran alone, with its trace, and carry on. A call that filled a static list
then got an innocent one blamed. A child now ends at its first such error, and the verdict names only the function.

## Many calls that crash

Each distinct call that crashed its JVM cost a worker. Spreading a verdict about the function could not cure that: top-level calls are
dealt to every worker within milliseconds, and a verdict takes two child starts. So the worker has to come back.

| Option | Why not |
| --- | --- |
| A supervisor whose id is in `cluster.json` | SIGSTOP and measurements of CPU would miss the JVM. |
| A supervisor above the JVM, or `-XX:OnError` | The id changes, and a worker started by hand has neither. |
| Run every function that can reach native code or reflection in a child | Most libraries can. |

Instead the C library's exit handlers run the command line again, and SIGABRT's handler is `exit`. It replaced the earlier `execv`
from Java, and needs glibc. SIGKILL stays final, on purpose: scripts that stop a cluster by it must not leave workers behind.

The new JVM learns from the old one which functions were on its slots, and runs those in a child for 30 s. That needs no message, and costs
two stores for each step of a strand.

The rest was measured on two cores of a busy machine, with three coordinators and three workers, and a real SIGSEGV.

| One parent's `map` over 500 crashing calls | Ended after |
| --- | --- |
| With restarts and distrust alone | Not in 120 s, with 110 children started |
| Also holding back a guilty function's calls in a new child, until verdicts have reached their parents | Not in 100 s, though the next run took 10 s |
| Also failing a parent at the first verdict, as for endless recursion | 17, 21 and 24 s |

We had guessed that the first item would soon be tried, and end the `map`. But it waited behind stolen items, and the parent, itself
a suspect in a child that kept dying, missed the verdicts of other workers and lent the same items again.

500 top-level calls that all crash each got their error, in 10.6 minutes in all, and each worker restarted twice. Two stress runs beside
them gave the right digest with no call run twice, in 51 and 40 s against 31 s alone. Of 300 calls of the same function in
another run, the 297 sound ones finished. We do not fail a function's remaining calls untried, since they may be sound.

## Endless recursion that branches

A plain chain reached 50,000 in 32 s. Recursion through a `map` of two had not ended after 60 s, and one worker of four
ran out of its 256 MB. A map waits for its earlier items, and each of those had its own way down to go. Failing the whole
frame at the first such error was not enough: with 75,000 calls on each worker, about 200 MB, it had not ended after
90 s. With the limit scaled to the heap (21,000) it ended in 36 s. Each worker still had 25,000 calls just afterwards,
which we put down to stolen calls that nobody wanted any more. Hence the pause in stealing.

## Cycles that keep each other going

Seed 299 of the simulator's fault-free set had one call in 13 lead back to an ancestor. Every client had its errors, and ten minutes later 39 workers were still
breaking cycles. A stolen call outlives its victim's wish for it, and a cycle's error is never saved, so each orphan lent out new ones before it failed.
It would have lasted until the runs closed.

A pause on only the workers that saw an error, as after endless recursion, would leave the rest to catch it again. Remembering the error would break the rule
that a later call tries again. So the control leader has every worker stop stealing that run's calls for 5 s, each time that it breaks a cycle. Top-level calls are still dealt.

## A fork joined under a lock

This hung when the branch needed the lock. Running the lambda again on the joiner's thread would repeat its effects on
what it captured. Waiting for all forks before each lock would silently serialize any loop that calls a synchronized
method. Starting the whole body over is always safe for a pure function, and costs only those that do this.

## An exception's field of an unsupported type

It arrived as `null`, and a parent that read it saved a wrong answer. Refusing the exception would break every caller
that wants only its class and message. So reads of an exception's fields are woven, and the error comes there.

## Where a child connects

A child used to find its hub as any new worker does. When workers were cut from both separate hubs, a suspect's call then stood still for 12.7 s, probably
because a coordinator referred the child to the hubs that its parent had just given up. Having hubs wait for a worker's first report before referring it would
have changed every worker's start, so the child now begins at its parent's hub, and follows referrals only to coordinators. The same cut then cost 4.2 s, though on a less busy machine.
