# The promises of 0.3.0, checked against a record

A model that wrote none of the product made this check, with a load, an injector and a checker of its own. It ran the archive of commit cb443608.

**The record shows no wrong answer and no loss. It found one hang, in `Cluster.close` after a `forget`.** The whole schedule ran once, with 12 faults. A second run repeated four of them.

## Finds

These were open at that commit.

| Find | What was seen | Cause |
| --- | --- | --- |
| `close` waits 30 s for each contained failure that was forgotten | A client with 147 of them was killed after 80 s in `close`, in its third wait. Its run stayed open meanwhile. With no fault, two contained failures and `forget --older-than 0s` made `close` take 60.4 s, against 0.4 s without the `forget`. | `ContainedFailures.list` reads up to 100 in turn, and each read waits for absent content. So it could take 50 minutes. `run` was not tried. |
| A `forget` that outlives its control leader can report nothing | It printed "Forgot 0 results" and "Kept 0 B" after the leader had been frozen and its successor killed. Yet 1,500 old tokens were then drawn anew, as its cut allows. Seen once. | Not traced. The command adds up the totals that it has heard from each leader. |
| Calls are refused as busy just as the control leader is lost | Five single calls within a second of its kill, and one 6 s into its freeze, with no flood running. Their run may have had a large range open. | Not traced. A new leader may know no rate or slots yet. No promise forbids it. |

## The load and the faults

Five coordinators of two stripes, with two shards in each, two separate hubs and three workers of 8 slots shared eight cores and one disk with all their clients. Servers had heaps of 384 MB, and workers 768 MB.

Clients and parent calls write down all that they send and get, on one clock. There are two kinds of function:

- **Drawn** ones return a token that holds the time of the draw, random bits and a check of the arguments. So a second answer, or another call's, shows. Two are doors, one of them with `atOnce = 3`.
  The others draw through a listed class. That breaks the list's promise on purpose, so that reruns of ordinary short calls show too.
- **Pure** ones are compared afterwards with the same code under plain `java`.

| Caller | What it does |
| --- | --- |
| Two `Cluster` clients | `call`, `submit`, `map`, and ranges of up to 150,000 short calls; parents that map new or shared keys; a tree of depth 12; `contain` around items that throw or overflow; `Ref`s that are read up to 10 s later |
| `main`, under `run` and `submit` | Plain loops and `fork`s with repeated arguments, also of an array that changes between calls; `map`s of 50,000; `Ref`s; a `map` with several items that throw; `contain`; loops over both doors |
| Two floods | 300 threads submit until 100 calls are refused. One client then waits, and the other halts just before every node is killed. |
| An operator | `backup --every 25s`, two `forget`s, and `inspect --run` on small runs |

The faults come about 5 s apart: a kill and a freeze of a worker, of the busier hub, and of two coordinators with the control leader, in both stripes; the control leader back on empty folders;
a kill and a freeze of two such coordinators, a hub and a worker at once; and a kill of every node. One `forget` meets the frozen coordinators, and the other a frozen worker.

After the load, every node is killed again, two machines of each stripe lose their folders, and every token is read again. Then all folders are deleted, the last backup is restored, and every token is read a third time.

## What the record shows

The counts are the first run's: 8,820 requests, 3.2 million tokens of 876,078 keys, and 548 pure answers, most of which digest many calls.

| Promise | Record | Verdict |
| --- | --- | --- |
| P1: one machine's value, or an explicit error | All 548 pure answers equal plain Java's. No list was short, and no token was another call's. | Held |
| P2: a received result stays | After every node was killed and two folders of each stripe were lost, all 1,434 first answers were the same. So were 381,928 ordinary tokens. The other 492,716 were older than a `forget`'s cut. | Held |
| P3: nobody sees a second answer | Parents wrote down 520,474 tokens, and all agreed with the clients'. Ten of the traced calls ran more than once, nine of them doors, all near a fault. | Held |
| P4: accepted calls finish | None of 6,812 accepted `submit`s failed. The halted client left 2,944, and all ran to their end although every node was then killed. Four requests made during that outage got the documented error after 12 s. | Held |
| P4: 10 seconds | The first run caught no timed call on a lost worker, so the second aimed at workers that had one. Seven lost calls began again in 1.4 to 4.3 s. | Held, on few calls |
| P5: overload refuses only new calls | 656 `BusyException`s, all to `submit` or `call`. No refused call of a flood ran. | Held |
| `map`, `fork` and plain loops mean their loops | 82 of the pure answers, from `main` and from lambdas | Held |
| `contain` keeps only the item's own failure | 78 lists of ten items, 7 with an overflow. No kill or freeze became a contained failure. | Held |
| `atOnce = 3` | 830 bodies, and never more than 3 at work, also in faults. A body that was killed is not counted. | Held |
| `forget` spares first answers, newer results and held `Ref`s | No first answer or newer token changed, and 74 `Ref`s were read late. The second `forget` freed no content while the halted client's run was open, as documented. | Held, with the finds above |
| A backup has all that was saved before it began | `backup --every` outlived the load's faults, and `--verify` passed. The restored cluster waited for `accept-loss`, and then had all 383,362 tokens that it owed. | Held |
| `inspect --run` shows what the run saw | 14 looks at a call and its children agreed, with nothing computed again. Two came after the last kill, and two after the restore. | Held |
| A submitted `main` outlives its worker | Every `fetch` exited with 0. Attempts were lost in both runs. One that woke on a frozen worker was told that its run was cancelled. | Held |

The restored backup was the thirteenth. It built on those taken under faults, but began after the load had ended, because the hang delayed the schedule.

The second run had 301 requests, 371,965 tokens and 107 pure answers, with no flood, `forget`, rereading or restore. It broke no promise.

The cores were full, and shared with other work of low priority. Requests took up to 41 s on a new cluster, and up to 65 s across the kill of every node, of which 19 s was the outage.
While a majority was up, the longest time without any answer was 3.7 s.

The checker caught all nine violations that were planted in the first record, such as a second first answer, a token lost by the restore, and a refused call that ran.
A first start was given up before any fault, because the load's own log read an environment variable and was rightly refused.

## What it does not cover

| Page | Promises with no record here |
| --- | --- |
| The brief | Even spread, and the three failures of scale: 20,000 callers of one key, 800 workers, and 50,000 callers on a lost worker |
| Guarantees | Partitions, slow disks, and loss of power. A killed process leaves its unsynced writes in the page cache, so nothing here tests `fsync`. The 10 seconds were timed only for calls of 3 s. |
| Replication | Old, damaged and full disks, and the loss of three |
| Failures | Cycles, the depth limit, `System.exit`, a full heap, a crash, call limits, deadlocks, and failures of circumstance. `contain` met only exceptions and overflows. |
| Backups | S3, `--full`, `--number`, `--coordinators`, a damaged backup, and orders such as `drop` and `revoke` |
| Upgrading | All of it: mixed releases, going back, `finalize`, editions and JDKs |
| Operations | `drain`, `move`, gaining stripes, `retain`, `--first-answers`, and refusals for low disk |
| Explaining | `diff --runs`, `replay`, `profile`, and `inspect`'s searches |
| Others | `cancel`, `drop`, edits, the contract's refusals, users, shares, security, Python, and a submitted run's files |

The record cannot tell which short calls went as rows or in sections. The load has the shapes that should, which are large maps of new keys.

## Afterwards

A list of contained failures now waits for only the first that has been forgotten, and names the rest unread. So `close` can still take 30 s. `ContainedFailuresTest` covers it, and the case was not run again on a cluster.
