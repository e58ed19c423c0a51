# Backups that hold what they promise

## The problem

Testers, which were models, found 14 ways in which [backups](backups.md) lost data or stopped in silence. The options below were argued, not timed. No stored format has changed: all that is new in a place is empty objects, which commit 6d27e7b0 ignores.

## Undoing a `forget`

Orders go into the latest backup, and into the one that is being copied. So one `forget` could reach both that are kept, although their shards still had every answer.

| Option | Verdict |
| --- | --- |
| Keep a third backup | It costs a backup's room, and with only one backup there is still nothing to go back to. |
| `--number` restores the first revision | It would also undo every `revoke`, for an operator who only wanted to name the backup. |
| **`--number` restores the last revision before a `forget`, a `drop` or a `retain`** | Chosen. The orders' mark has a digest of those, and a copy during which it changes is repeated. |

A routine `forget` counts too, so a later mistake is undone together with it and with the orders between. `restore` says so.

## Each restore is a past of its own

A mending's ticket was the backup's plus one, so two restores of one backup began the same epoch, and a worker of the first was let into the second.
A random number alone would leave half of the lost epochs above the new one, where a hub admits them during a census. The calendar alone fails when a clock is set back. The epoch now has both: the seconds in its high half, and 31 random bits.

## Rehearsals

A restored cluster cannot know whether it is a rehearsal, and a real one must be able to go on in the same place. So there are three guards, of which the last needs nothing to be reachable.

1. It asks the machines that the latest backup came from. If they still lead that past, it is refused.
2. It is refused if the earlier past has been backed up since its own first backup. The real schedule brings that about within seconds.
3. Its backups displace only its own. That ends 30 days after the restore, since after a real one the others would stay for good. We first counted those days from each backup, and a tester saw that `--keep 90` then lost 60 backups at once.

## A place that was full

A failed backup's pieces stayed, and filled the place for good. But another command may be finishing the same number with those very pieces.

| Option | Verdict |
| --- | --- |
| Delete them unless a manifest has appeared | A command that pauses between the look and the deletion ruins a finished backup. |
| A name for each try | A command that is killed again and again would leave a copy each time. |
| **Take the number with an empty manifest, and then delete** | Chosen. It needs no block on a full disk. A second empty object tells it from a manifest that damage has emptied. |

It is done only when the place refuses a write, so a try that the cluster interrupts is still continued by the next. Commit 6d27e7b0 calls such a number damaged, and names the others.

## Telling somebody

The command reports to the control group each second, and the log holds only that the place has a schedule. Judging by the last backup's time would have taken 12 hours to notice a dead command that copies no orders.
The answer to a report has the machines' addresses, which is how the command follows moves. A schedule belongs to one past, or every rehearsal would be degraded. Ending one had to be possible with no new option, so it is `--every 0s`, as with `retain`.

## S3

`HttpURLConnection` cannot time a write out, and closing a TLS socket waits for the write. Each request now runs on a virtual thread, whose interruption closes the socket. The limit doubles from one minute to four, since the link may only be slow.

## What was admitted or suspected

| Worry | Outcome |
| --- | --- |
| A restore frees a first answer that a `forget` had dated anew. | It stays so. The answer really is older than the age that the operator gave, and the cluster had only kept it by that accident. `--number` now brings it back. |
| A restore undoes the last orders. | It cannot be fixed, short of making every order wait for the place. An order no longer waits for a frozen follower, and `health` says when orders are not being copied. |
| A place that is not mounted looks empty. | Fixed. A schedule that has made a backup fails there, and does not begin anew on the bare folder. |
| A backup by hand prunes to two. | Fixed. The place remembers `--keep`. |
| A queued `forget` runs only after the restored cluster serves. | It stays so. Its command had not returned, and the original served meanwhile too. |
| `restore` prints an `up` that the folder's `cluster.json` refuses. | Fixed. It gives that file the backup's shape. |
| After a restore at new addresses, a move back to an earlier one goes astray. | Fixed. A place that the history names gets the address of its last move (`StripesTest`). |
| A store that closes before it has read a write hides its status. | It is repeated as a passing fault, and the error is still the socket's. |

## What was run on the last change

A tester's case `mending-prunes-kept-backups` failed at 73a7be9d and passes now. We ran no other tester's case, and timed nothing. The last run of `BackupTest` was cut off by our own limit of 130 s, after one test had passed and none had failed.
