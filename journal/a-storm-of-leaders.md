# A storm of leaders

## The problem

[The sixth night](where-the-nights-time-goes.md) was the first at full size with the cut. It ran at about 20 million results a second before and after, which is a night of 200 s, and took 288.
The cut itself idled the slots for 12 s. **Healing it was far worse:** nothing was answered for 16 s, and the rate was back only after 65. Seven of the analysts' calls were refused as unreachable. Every answer was right.

A quarter of the cluster had shown the first stall, and nothing of the second.

| Seconds after the heal | New leaders of shards | Of those, since "the hubs do not reach this coordinator" | Slots in use on a worker |
| --- | --- | --- | --- |
| Up to 2 | 2 | 0 | 2.0 |
| 2 to 14 | 204 | 132 | 0.5 |
| 14 to 30 | 243 | 163 | 0.3 |
| 30 to 62 | 213 | 101 | 2.5 |

## The cause

We have the logs and each thread's CPU for that minute, but no profile. The steps are inferred from those and the code.

1. A hub tells a new leader all that it has pending there. To find those keys it read its whole table, once for each shard. One such search took about 23 ms in the profile of a working hub, and a hub whose workers have just repeated everything holds several times as much.
2. A hub that returns meets 140 new leaders. The six that did stood at 0.95 of a core with almost no traffic, and one took 6 s to notice two links that had long been open.
3. A hub that lacks a link to a member for 3 s says so, and that member gives up its leads. The rule is for a cut between two machines. It counted any absent member, even a different one at each look, and it counted the hub's own delay.
4. Each move made every hub and every worker search again. Hubs also replace their link to a deposed leader, so the busy ones now missed other members. That closed the loop.

The cost of a loss thus grew with shards times pending keys, and both are four times as large as in the quarter.

The first stall had causes of its own, on the workers. Their schedulers stood at 0.94 of a core while one slot in eight was busy.

- The calls that a lost worker had named are sent to every worker, and again each 1.5 s for 10 s. Each such word had the worker read and hash all its calls. With three lost workers that was 14% of a scheduler, and the night loses twenty.
- Every turn of the scheduler visited every lost parent, and counted the lane's lost steps for each. That was still a third of a scheduler 14 to 29 s after the cut.

## The changes

| Change | Why this one |
| --- | --- |
| A hub takes up all the leaders that have appeared in one search, and then rests for as long as that took (`Shards.chooseLeaders`). Its workers get one message for them all. | To wait is nearly the same as a late greeting, which was always possible. The hub stays responsive however many leaders change. |
| A member is missed only if that same one has been absent for 3 s, and a gap between two looks counts 1.2 s at most (`MissingLinks`). | It breaks the loop even if something else makes hubs slow. |
| A repeated word of a lost worker sets off no search. | Calls that were granted since the first word were ranked as they came. |
| The search for lost calls rests 2 ms for each 256 lost parents, and looks at its window before the lane. | With fewer parents nothing changes, so the 10 seconds of small losses are as they were. |

| Not taken | Why |
| --- | --- |
| A table of claims for each shard | The search would be of one shard's keys, but every message would pay for a second lookup, and batches are prefetched across shards. |
| Counting a link that opens between two looks as reached | We built it, and `MissedMemberScenarioTest` failed five times. A link that opens and is cut at once is just what the rule is for. |
| Keeping workers' caches through a change of leader | A new leader may have started over on empty disks. It needs a stamp that the greeting lacks. |

## What they gained

A seventh of the cluster had all but the third change, with the same kind of cut. Its slots were half busy 2 s after the cut, where the quarter's had stayed at a fifth for 12 s, and the longest stall was 2.5 s.
That run's profile showed the third cause. The sizes differ, so no change has a figure of its own.

At full size, in the ninth night, 31 leads moved for want of hubs, against 396, and all within 6 s of the heal.

**Our argument for waiting was wrong in one case,** which [a model found by reading](last-opinions-on-0.3.0.md). If the same member greets again on the same link, it may already have answered sections of its last term, and a hub that had not yet taken it up dropped those answers.
The worker then waited for itself. A link that has led before is now taken up at once. A rest is also capped at a second, since a process can be frozen in a search.

## The next failure

In the ninth night, every hub lost some shard's leader 7 s into the cut, and had none for 14 s, with no election to match. One machine led six shards, had no idle time, and spent 2.2 cores in their threads while it wrote almost nothing.

A shard's leader searched all its keys for each hub or worker that left, and the cut takes 34 hubs, counting those inside coordinators, and 20 workers. The fullest shard holds most of the keys under way.
A thread that stands still for 4 s has all its links closed, and each of those is one more search. We infer that this is what happened, and have no profile.

After 5 s without that leader, the hubs sent all their workers to the three coordinators' hubs, as they should if only their own links are cut. Those three were then full for 45 s.

| Change | State |
| --- | --- |
| A shard searches once for all that have left, and rests as a hub does (`Departures`). Until then they count as late. | Built. The tenth night had no such outage, but it ran at two thirds of the load. It has no test of its own. |
| A hub keeps its workers while every hub, with workers or without, lacks a leader. | Not built. The control leader's word counts only hubs with workers, and hubs regain a leader at different times, so it needs a message and a grace of its own. |
