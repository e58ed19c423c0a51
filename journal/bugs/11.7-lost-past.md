# 11.7 A cluster that had lost its past served as if it had not

**Found by** testers (models), at 02897ca5.

| How it showed | Cause | Fix |
| --- | --- | --- |
| After a restore a dropped result was served, a cancelled `main` ran, and a revoked user got in. The backup's `retain` rule could act too. | Orders are only in the control log, which ignored a new era. | A new era puts a [`Hold`](../accepting-a-loss.md) in the ledger, until `accept-loss`. |
| Two disks of three were lost, and a first answer changed. | The shards were mended unasked. | The mender sets the same hold, and waits. |
| The same, if the second disk goes before the first has caught up. Found by reading. | A member was intact from its admission, and a floor that nobody held fell in silence. | It is `RECOVERING` until it reaches its floor. A floor that falls while a majority are not intact begins an era. |
| Every disk is empty, as when none is mounted. Found by reading. | That was how a new cluster looks. | `SeatRecord`, beside the outside marks, gives a blank control member a floor, and so an era. |
| A lone coordinator answered at a member's address while all were down. | Only a peer's call stopped it. | The seat's record stops it. On a new machine, clients and hubs refuse it by its directory (`Strangers`). |
| A dead peer's wrong clock and a live one made a majority, and `forget` freed a new result. | Readings never expired. | A reading finds nothing old once any clock has changed, until it is taken again. |

**What failed.** The simulator now fails if an era begins, since it never loses a majority. Two seeds did: a member that had been admitted in doubt heard late of a start that it had forgotten, and doubted itself again beside others.
That used to cost only a needless mending. It now doubts once for each start.

My first rule for clocks dropped all other readings at each change, also those of the same moment, and failed two existing tests. An expiry by age would have left a window as long as that age.

**Tests.** `LostPastTest`, `RestoreTest`, `VotingTest.aMajorityThatLosesItsDisksOneAfterAnotherBeginsAnEra`, and two in `MajorityClockTest`.

**Cost.** One test of a field for each message at the control leader. Moving a cluster by copying its folders, or losing most outside marks, now needs an operator.

**Limit.** If every machine is new, marks included, or the credentials are, nothing is left that could tell empty folders from a new cluster.

A tester then found that [`forget` could not be repeated under the hold](restore-serves-before-forget.md).

## Three cases predate the hold

A model that did not write the hold checked them. Each needs a restored cluster to serve with no operator, which the rule forbids. The control of `restore-undoes-orders` has lost no order, but its folder cannot show that. So the cases are wrong.

| Case | The added step, with all checks unchanged | Run, once each |
| --- | --- | --- |
| `operator/restore-splits-first-answer` | `accept-loss` and `health --wait 90`, after `up` | It and its control are right. |
| `servers/disk-from-before-restore` | `accept-loss`, before the wait for health after the restore | It and its control are right. |
| `suspected/restore-undoes-orders` | As in the first, in the control only | The control is right. |

The last case ends at the first refusal, before it looks for the cancelled `main`. A stricter copy is right too. It watches the hold for 25 seconds, repeats the orders, accepts the loss and requires that nothing comes back.
