# Power loss on one machine

## The problem

P2 rests on syncing before answering, and nothing had tested that. A killed process leaves its page cache behind, so a
build with no `fsync` at all would have passed every run. Separate machines were not to be had.

## What we chose

Each coordinator gets an ext4 file system in a loop-mounted image. ext4 can be shut down without flushing, and frozen.

The obvious design does both to that one file system. We did not build it, because a freeze first writes back everything that is
dirty and then blocks `write` itself. A coordinator that answered before its sync could then answer nothing during the stall, and
would have nothing to lose after it. A slow drive does the opposite: it takes writes, and holds up syncs.

So the image lies on a second loop-mounted ext4, and faults strike that one. While it is frozen, the coordinator's writes go to its
page cache and its syncs wait. When it is shut down, its own page cache is lost as well, as a drive's write cache would be.

Either call on the wrong folder would stop the machine. Both go through one open descriptor, which is kept only if its device is a
loop device over the expected image. A freeze is held by a small process that thaws when its input closes. We killed the harness
during a freeze: after `SIGTERM` no loop device was left, and after `SIGKILL` none once the nodes had been stopped.

## Showing that it can fail

One run each, at seed 1, on a machine at a load of 50 to 160.

| Plant | Faults | Result |
| --- | --- | --- |
| `ack-before-sync` | `slow-then-power` | Caught: 648 of 8,465 results changed |
| `checkpoint-without-sync` | `power-in-checkpoint,power-all` | **Not caught** |
| `checkpoint-without-sync` | `power-after-checkpoint` | Caught: the cluster did not come back |

We had guessed that the middle of a checkpoint was the dangerous moment. For a missing sync it is the half minute afterwards, and
only under a light load, since heavy writes make the store sync in the background anyway. And a single member that loses data is
rebuilt by its peers, which no caller sees. So we added a cut a second after every member's checkpoint, and a rebuild now fails the run.

## What it found

No power loss lost a result. The first run found two other faults.

| Fault | Seen | After the fix |
| --- | --- | --- |
| `hang-disk` | A call stood still for 10.65 s: 8 s to give up the lead, and then an election | A leader gives up after 5 s |
| `full-disks` | A failed log write closed the log under a leader, and the process halted | It stays up |

The harness nearly hid the second, since it restarted whatever was down after each fault. We saw it only in the log. It now
knows which nodes it ended itself.
