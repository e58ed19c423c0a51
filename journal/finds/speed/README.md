# The changes for speed

A tester (a model) read the changes under `core/`, `roles/` and `storage/` from fac5c5c8 to b901c4f6, and tried to break them. The cases use `../record/harness`, and need what it needs.

## Finds

### `stale-dealt-hangs`: accepted calls are never answered

**Promise.** While a majority of coordinators and a worker are up and connected, every accepted call finishes.

**What showed.** What a hub sends to one coordinator falls 10 to 20 seconds behind, with no loss and no silence. Meanwhile that coordinator gains the control lead, loses it and gains it again, here by `drain` and `drain --undo`. The link then recovers.
In 2 of 2 runs, 16 and 9 of 500 calls had no answer 40 seconds later. Every body had run, and `health` said that calls stood still with every slot idle.
It passes without the delay (1 run), and with the delay on 6d27e7b0 (1 run). It also passed once with a delay of 10 seconds, when the two terms began 12.6 seconds apart.

**Cause,** from reading. It is new in 938c87fd, and of the class "a message for an earlier term counts in a later one".

1. A hub tells each new control leader which calls it has, in a `Dealt` that names no term. The link outlasts terms, so the one for the first term reaches the leader of the second.
2. `Run.inherit` takes those calls as dealt to that hub, and `Undealt` passes over them. The hub's next `Dealt` only adds calls.
3. The hub has dropped, or sent to the deposed leader, the answers that came while the lead moved. It no longer has those calls, so nobody does.

Only a close or a silence of that hub's link, or another change of leader, would have them dealt again. The delay need only be longer than the time between the two terms.

**A fix** is to put the greeting's term into `Dealt`, and to ignore any other.
