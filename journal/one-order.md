# One order and one budget for a worker's starts

## The problem

A review counted eight mechanisms that decided what a worker starts next, and three paths that began a body without asking the budget. Each had been added for one bug, with its own queue, its own
way to be closed, withdrawn, stolen and forced, and its own exception in the others. `worker/core` had 5,565 lines. Three bugs were still open: lost calls that began late (7.1), parents that grew
unchecked under a lock or after a future, and runs that got no slot beside six others.

## The design

The observation was that a postponed call, a deep plain call that is held back, a loan that came back without memory and a `map`'s item are all the same thing: a request that is not open.
Only the items had a home that closing, withdrawing, stealing and the reserve all knew. So the other three now become such requests too.

| Was | Is |
| --- | --- |
| `Backlog`, its set of lost groups, the queue of `DeepRequests`, and three queues in `Postponed` | `Agenda`, with one comparator and five tiers |
| The state `POSTPONED`, which kept a call in the table without a claim | `Calls.giveBack` ends the call, and its requests return to the agenda |
| Overdue loans that waited for memory, with a count and a rule of their own against deadlock | Loans are always claimed. A grant that follows a wait passes the budget, and is given back if that is spent. |
| `Run.unblock`, `Postponed.heldUp`, `Loans.claimOverdue` and `DueWork` | `DueWork`, the one reserve |
| Ranks of lost work that slots changed, in a tree of queues | A rank is fixed at the grant, and the lane has one sorted set |
| `SlotHold`, and offers of overdue calls to the control leader | A call that may have been running gets a reserve slot |

Shares between users belong in `FairShare`, which picks the lane, and in `Budget.Total`. Nothing in the agenda knows of other runs.

## Extra slots

Twice before we had rejected extra slots, since "a false alarm would double a worker's memory" and since reserves without a limit trade a wait for a full heap. Both objections are met by asking the heap.
Beyond the first six, one reserve is added every 100 ms, while all are stuck and the heap is under 40% full. That gives each call time to show its memory before the next begins. The same rule ends `many-runs-of-long-calls`.

The cost is that a call which allocates much only later can still meet a full heap, and is then run again alone. The limit of 96 exists because each slot has a place in the arrays of counters.

The scenario `amid-long-calls` required a lost call to wait for the next free slot, and failed on 20 of 20 seeds once such calls no longer waited. It now requires every call that was running to begin within 7 s while no slot
comes free. It took in `running-first`, which had failed on 8 of 20 seeds. All of 40 seeds pass, with a median of 1.8 s and at worst 4.0, in simulated time. Its check of queued calls first took a call that the victim had given away for a lost one, and was corrected. One thing became weaker: a lost call that was only queued
goes first on the worker that has it, and no longer follows the first free slot in the cluster.

## Parents that grow

A thread under a lock was never paused, since others may wait for the lock. It now is, and goes on as soon as the run is still and some thread is blocked.
A thread that wakes from a future is checked by its slot. We did not do that for every wake: a thread that is woken as a lock's next owner would hold up those behind it, the scheduler among them.
So parents that all grow just after a contended `synchronized` block or a latch are still checked only at their next call.

## Short lost calls: better, and not ended

A call of 6 ms is not named to the control group, so it must be found from its parent. These are failures of `restarts` among seeds 41 to 100. Before, seven of these failed.

| Step | Failed |
| --- | --- |
| Fixed ranks, where any grant after a second's wait counts as lost | 7 of the 24 that were run |
| Only a crash count or a name makes a call lost | 9 |
| Parents stay named, are named when they change, and their calls go eight ranks before other lineages | 6 |
| No scattering while tasks wait | 4 |

The first rule made lost work without any fault, from loans that had merely run out, and that shuffled the order that the search relies on.

The traces showed a cause that had nothing to do with losses. A worker in a surge scattered a window in every turn, since a scattered call takes no room, and so handed out thousands of leaves in 36 ms.
They came back together as loans after 1.5 s, up to 26,000 grants in a second, and were run out of order from a dozen parents at once. Allowing one window in two round trips made three of the last four seeds pass, but cut `late` from 89% of the slots' time to 74%.
Four windows keep the 89%, and do not save those seeds.

An exact answer needs a message for each call, or claiming all of a lost parent's items to see which bear a count. Neither was built. The parent itself goes on in time, and it cannot end sooner for having one of its thousands of items first.
