# Moving a coordinator, zones, and counting calls

**Problem.** Moving one of five coordinators took eight steps, since every server had the list of addresses from its command line. `health --wait` failed between the restarts, although the manual asked for it.

## Moves

Raft already knows a member by its seat, and treats an empty disk as a new incarnation. So only the addresses had to change.

| Option | Why not |
| --- | --- |
| A seat keeps its first address as its name, and a table forwards the dials | It touches only the two dialers. But some coordinators would later be started with the new list, and messages compare addresses: laggards, missed members, the hub inside a machine. One seat would have two names. |
| A new machine claims the seat by greeting the others | It needs no command. But one mistyped list would take a live member's seat. |
| The leader begins its term's state again after a move | Appends that are under way would commit after it had read the ledger. |
| **Chosen:** an order puts the move in the control log, and the directory carries it | Eight classes had to ask for the addresses, where they had kept them. |

The log holds the history of moves, and not the latest list. A stored list would overrule an operator who restores the cluster on other machines. A move changes only the address that it names,
so every list that was ever right leads to the same result, and the longer of two histories is the newer.

Each coordinator keeps the history in its folder. Otherwise one that restarted with an old list, after most of its peers had moved, would find nobody.

Raft's greeting names both addresses, so closing all links at a move shuts the old machine out. If it was only cut off, its incarnation does that for the peers that have not heard yet.

**A mistake, found by reading.** A hub took directories only from the leader, once it had one. A node that was down during a move could then never find a leader at the new address, and its Raft links were refused too.
It now takes a longer history from any member, and followers pass one on.

In `MovedCoordinatorsTest` two of three coordinators move under a run. The third then restarts with the first list, one of the new ones is killed, and an old one returns. The longest stall was 1.2 s, in one run on three cores.

A restore at an address that the history has moved away from is refused. Use the latest addresses, or new ones.

## Zones

A vital zone is a line of `health`, and leaves the word as it is. As `degraded`, it would block every rolling restart in two zones, or with one of three zones short of a machine.
It counts the coordinators that are up, so it says what a loss would do now, and no zone has to be stored for one that is down.

## Counting calls

The control leader counts, since it alone sees each top-level call once. Hubs would keep their counts through an election, but they see repeated answers, and do not know when a call was accepted.
The series carry the leader's name, so an election shows as a new series. Calls that a new leader inherits wait from the start of its term, which understates their waits.
Nested calls are not counted, since that would cost each of them a reading of the clock.
