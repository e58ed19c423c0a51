# The whole fault run breaks P4

**Open, untraced, and with no test.**

We ran `bin/faults --seed 669411431` and its round of `--upkeep` at 8079f34e, side by side on 16 idle cores each. Each ran once. P1, P2, P3 and P5 held in both, and so did the checks of a lost holder and of backups.

| Round | What showed | When |
| --- | --- | --- |
| Faults | 21 short calls took over 10 s, and the slowest 19.46. The longest reassignment was 5.64 s. | They began just before the first `kill-holder`, at 105 s, and ended 5 s after the second. |
| Upkeep | A held call stood still for 12.02 s, and short calls took up to 13.05. An earlier build had 10.55. | All nodes had restarted at 7 s, and a worker was killed at 10, 14 and 22 s. |

The first round also had 1,189 explicit errors that the load had not planned. P1 allows those, and we have not read them.

## Leads

- **The first may be a regression.** The whole run was not made at fac5c5c8, so it may come of the workers' [budget](../one-budget.md) or of the work on speed. The likeliest change is 938c87fd's ration in `LostWork`:
  amid short steps only 32 lost calls a second for each slot go first, and `kill-holder` fills the slots with such steps. Try `--faults kill-holder` with and without it. The order of runs in 007bfa99 is next.
- In the second, the logs show calls being moved to child processes after the first two kills, on workers that had only just started.
- On four cores, the check of pauses ran 18 to 20 parents twice, both at fac5c5c8 and later. Nothing has been done about that.
