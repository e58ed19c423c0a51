# Members that come back with less than they had

The floor, the 2-second rule and Ratis have since changed: see [own-raft](own-raft.md).

## The problem

Raft assumes that a disk keeps what was synced. If two of five return empty or rolled back, they and one lagging member are a majority
that never saw the last commits. But three that return after a plain power cut must carry on unaided. From inside, the two cases can
look the same. No speed was at stake here, so the options were argued and tested, not timed.

## Options

| Option | Why not, or why |
| --- | --- |
| A new identity and a change of membership | It handles an empty disk, but says nothing on how to notice an old one. Ratis also gives up on a newcomer that it cannot reach for a while. |
| Peers remember each member's starts and acknowledgements | The dangerous survivor is the one that was away, so it remembers nothing useful. A peer that does know usually has the entries, and then comparing logs is enough. |
| Every start waits for three other members | Safe, but three survivors could never restart. |
| Stay out of Raft until a leader commits a barrier and sends a checkpoint | Simple for an empty disk. But an old copy would fetch everything again, and five torn logs would wait for each other for ever. |
| **Ask the peers, then vote as if holding their best log** | Chosen. Empty, copied, cut and new members are one case, and so is forming a cluster. |

How many peers must answer depends on whether the disk is in doubt, so something local has to raise the doubt. The change time of a
file does: no tool that copies or restores files can set it. A disk image keeps it, and then only a reachable holder of the entries
saves the day. That limit cannot be removed, since the remaining case is exactly a restart of a bare majority.

A new cluster needs every coordinator once. If a majority were enough, then after A, B and C had formed one, a wiped A with the unused D
and E would form a second.

`SurveyTest` tries every set of holders, losses and answers for 3, 5 and 7 members. `LostDiskTest` runs the cases on real servers. With the floor and
the doubt taken out, its two main cases elect a leader and fail.

## What Ratis 3.3.0 leaves to us

Found by reading its source:

- It syncs no folder, so a vote or a new segment could vanish in a power loss.
- It acknowledges entries that it already has in memory without waiting for their sync.
- It checks an append under its lock and writes it outside, so a vote can come between.
- It zeroes a segment ahead of the data, so a torn write looks like a bad checksum and the log will not open. We cut a record whose last
  sector and all after it are still zero, and treat anything else as doubt.
- It counts whatever it finds at the start as synced, even after `kill -9`.
- It goes on to the next entry when one fails to apply.
- A leader looks for its majority only while no appends arrive, and never lowers what a follower once acknowledged.

## Copying a checkpoint

Ratis sends a snapshot whole, and a shard takes far longer to send than 256 MB of log lasts, so it would start again for ever. Our copy
runs in rounds that bring only new bytes. In tests with a tiny log, members still had to copy up to three times, because the log moved
on while they opened the copy. So a member that gave out a checkpoint keeps three times the log for two minutes.

With five processes appending about 110 MB/s and one of them down, a coordinator's logs held 1.6 GB. The missing one came back empty,
and had copied all six groups, 0.7 GB, 3.5 s after it opened them.

A member that is only behind could keep the files that it shares with the leader. It does not yet.
