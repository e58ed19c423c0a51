# When a leader's disk is slow

## The problem

An answer waits for the leader's own sync and for its apply, however quick the followers are. On 132 machines a leader's disk was held to 20
operations a second, and calls stood still for 10.7 s. The leader gave up only when its log had synced nothing for 5 s, and that timer started over at each sync.
It did not look at applying at all, where checkpoints sync several files.

The harness then got drives that crawl for 40 s and never stop. On `052bff0` the longest wait was 21.9 s behind a shard's leader, 12.5 s behind
the control leader, and 17.3 s with two such disks. A coordinator that had given up was also handed the lead back 25 s later, still crawling.

## Options

| Rule | Result |
| --- | --- |
| Step down when one commit takes 5 s | Not built. A call needs several commits in a row, so commits of 4 s would pass. With every disk slow, leaders would depose each other for ever. |
| Move checkpoints off the thread that applies | Not built. It cures one cause, and a slow log remains. |
| Hand over to any follower that stays ahead for 2 s (`21b41bd`) | Waits fell to 0.6-2.6 s with one or two slow disks. **With all five slow, it left four groups without a leader**, and a call stood for 37.6 s. |
| Hand over only to a majority that is ahead, and whose last appends were quick (`f3af8b4`) | A second slow disk was named as the successor, and P4 broke at 12.7 s. With all five slow, one group still lost its leader for 38 s. |
| The same, but each must first sync a file within 0.6 s (kept) | Every handover landed at once, and with all five slow nobody gave up. [Guarantees](../docs/guarantees.md) has the figures. |

I had guessed that equally slow disks would stay in step, so that no follower would keep ahead. They do not: one finishes a checkpoint seconds before another.
And giving up is then far worse than staying, since a vote takes three syncs in a row and Ratis ends a round after 2 s. Terms went from 2 to 10
with nobody elected. Ratis reads that timeout once, at its start, and a longer one would slow every ordinary election.

My second guess was that a follower's last appends would show whether it could vote. But a stuck leader sends no more, so that evidence dates from the
moment when the trouble began, and a disk that slowed just afterwards looks sound for good. Asking each for a fresh sync also took less code than ageing the old evidence.

The first version also broke ties by seat, and after two faults one coordinator led five groups of six. Each group now favours a seat of its own.

## Handing the lead back

At `c6d3073`, `bin/faults --drives --seed 336562` broke P4 in `crawl-minimum`: control had no leader for 17 s (20.1 s as the check counts it). We inferred the cause, since that step logs nothing:
the crawling leader handed the lead back to the preferred coordinator, counting its own disk as quick, and the election needed that disk. Since `01e4640` it probes its own disk too, and a test in
`LeadershipTest` fails without that. One rerun of the seed held, but a seed does not fix the timing. This time the preferred coordinator was one of the two that were down, so the rerun does not confirm the fix.
A disk that slows just after its probe can still leave the group without a leader.

## What is left

- A leader that replays its log after a restart can look slow, and hand over. That cost under 0.3 s, and it gets the lead back after a minute.
- Slow reads alone move nothing. They block the shard's thread, which then appends too little for a follower to get ahead.
- With no majority of quick disks, a group that loses its leader for another reason has none until they recover.

On eight real machines, at `21b41bd`, leaders' disks were capped at 10, 20 and 50 operations a second and at 1 MiB/s, for 35 s each. The longest wait was 3.3 s.
The stress model ran beside the first two, at 147,000 calls a second, with a longest stall of 1.1 s.
