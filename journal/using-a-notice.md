# Using a worker's notice

This follows [stopping nodes on purpose](planned-stops.md).

## The problem

A call of 40 s answered 71 s after its worker was told to stop, and 40 s after it was killed. The worker kept the claim for the 30 s of its drain, and the call then began again.

## The options

| Option | Verdict |
| --- | --- |
| Treat a draining worker as a sick one, whose hub gives all its claims to others | Doors would run twice, and so would every short call that was about to end. A call whose only waiter is its parent on that worker would get no copy. |
| Copy every call on a slot at once | The same waste for short calls. An operator who allows an hour has said that there is no hurry. |
| **Copy a call once it has stayed on its slot for a thirtieth of the limit** | Chosen. That is a second by default, and no call loses more. |

It needed no new message. The worker releases the claim, watches the key, and names the call as it would a lost one, so the control leader deals it to a reserve slot at once. The first copy goes on, and any process may commit.

In one run on three busy cores, the call of 40 s answered 43 s after the notice.

Doors get no copy. Nor does a client's lambda that is itself long, or a call in a child process, which still begin again when the drain ends.

## Health

A lost worker made the cluster `degraded` for two minutes, so on a pool that loses one every few seconds a rolling restart of the coordinators could never begin.
It is now named under `healthy`. A check for the servers alone would have needed a new flag in every script, and `status` and the metrics count lost workers already.
