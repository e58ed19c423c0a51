# Tasks that wait for a routine's preparation held up their run's other calls

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** an independent checker (a model), when `FaultsTest` broke the ten seconds of P4 on five busy cores.

**How it showed.** Three short calls of one client were accepted at 34.0 s and answered at 47.9 to 48.1 s. No function ran from 40 s on, and another client had one of the same results at 36.5 s. Control had changed leader at 34.5 s.

**The wrong guess** was a message lost with that leader. We read the paths of jobs, demands and answers between client, hub and control, and found no loss that goes unmended. Two things in the record pointed elsewhere.
A fourth call ran again at 48.0 s although it had been answered at 39.7 s. Control deals no answered call and a hub keeps no queue, so a worker had held it.
And the same client's first `mapRange`, begun at 0.07 s, got its first answer at 48.08 s.

**Cause.** That map's lambda calls `List.get`, so its fingerprint needs the search of all libraries for static fields. The client searches first, and then each worker. In a second run on six cores,
thread dumps showed the client in that search, and the same 152,868 bytes came into the client's cache and, 18 s later, into the workers'.

On a worker one task searches, and the map's other tasks block behind it. Blocked threads count against the run's window, so no other task of the run began there, and no item of a nested map.
The reserve did not help, since a run with a step on a slot is not still. Nor could a thief, since a worker keeps a task back for each idle slot.
A new leader makes it likelier, as it forces the oldest four calls for each slot on the workers. Any long wait does the same, such as one for a class's initializer.

We inferred the worker's state, since thread dumps leave its virtual threads out. The test sets that state up.

**Fix** (`BlockedWork`). Once a task has been blocked for half a second to a second, its place in the window is lent to tasks of other routines and to the maps of work that has begun.
Tasks of its own routine get none, so a worker that is slow to load hoards no more of them than before. If long-blocked bodies fill the window instead, the worker keeps nothing back from thieves.
Nothing changes while no thread has been blocked for that long.

| Option that lost | Why |
| --- | --- |
| Leave all long-blocked threads out of the window | A worker that is still loading would begin another window of calls each second, and a call that has begun cannot move. |
| Only offer the waiting tasks to thieves | After a change of leader, every worker may be blocked in the same way. |
| Let workers read the client's cache | It helps only on one machine, and only with this one wait. |
| Send the list of fields with the fingerprint | It is 150 KB here, and a routine's name is in every task. |

**Test.** `BlockedWorkTest`. All four cases fail without the fix. On a local cluster on two cores, we blocked ten submitted lambdas on a monitor that an eleventh held, and then sent a short call with a map of three.
Without the fix it had no answer after 12 s. With it, it took 0.6 s, twice.

**Left.** The map itself still waits for both searches, once for each program and machine. Calls that were sent after more of its items than the workers will take wait their turn at the control leader.
