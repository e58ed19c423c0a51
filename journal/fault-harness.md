# A fault harness that judges from the outside

## The problem

The promises are about what callers see. A pure workload cannot test most of them: if a saved result is lost and computed
again, the second value equals the first. And a check that reads the product's own counters believes the code that it checks.

## What we chose

**Functions that are impure on purpose.** Each execution draws a random number, writes it to a file, and returns it. A value that
nobody wrote is a wrong result, and a second value for one call is a visible rerun. Results are write-once, so this needs no search
over orders as a linearizability check does: all receipts of a call must be equal. Clocks only decide which promise to blame.

**Parents write files of their own.** The other way was to have a parent return what it saw. That misses the case that matters
most, a parent that received a value and died before its own result was saved. Each line is one unbuffered append, which
outlives a kill.

**Reassignment is measured without knowing the faults.** Four probes always have a 300 ms call under way, and the figure is
the longest gap between a probe's acceptance, any of its starts, and its answer. It overstates, since it includes the time
that the lost execution ran. In return it works for faults injected from outside, and covers work that was dealt and never
started. A lost node stays away for 11 s, so its return cannot pass for reassignment. Only declared outages are excused.

**A verdict can be UNTESTED**, which fails the command. This paid off at once. On two busy cores, 128 callers got their calls
accepted no faster than the cluster finished them, so in 100 s nothing was refused. There are now 1,024 callers, with calls twice
as long.

## Showing that it can fail

Each plant is a patch, applied to a scratch copy. One run each, at seed 1, on a machine at a load of 60 to 130.

| Plant | Faults | Caught by |
| --- | --- | --- |
| `reply-before-sync` | `kill-all,kill-leader` | P2: 2 of 15,080 results changed, one that a client had and one that only a parent had |
| `second-commit-wins` | `freeze-worker,freeze-chain` | P2: 62 of 18,890 results changed. P3: 6 calls gave two answers. |

The first is caught narrowly, because a leader has only a few commits queued at the moment that it dies. More kills raise the
odds. And a kill leaves the page cache intact, so it cannot show a missing `fsync`. That takes
[power loss](power-loss.md).

## Wrong guesses

- We expected to write 20 GB before the logs were trimmed past an old disk, and made that fault optional. It took about 4 GB and
  12 s, so it is in the default round.
- Restoring a copied folder tests less than it seems to, since a coordinator recognises a copy. `roll-back-disk` puts old
  contents back around the files that it recognises one by.
- `up` returned while a wiped coordinator was still catching up, so the next fault could have taken a third member out. Status now says
  who is catching up, and `up` waits.

## What it found

Kills, freezes and damaged disks broke nothing in two full rounds. Partitions broke P4 in the first run, with 12 waits over the
limit and the longest at 19.3 s. There were three causes, none of which a killed process shows, since its links close at once.

| Cut | Wait | Cause | Change |
| --- | --- | --- | --- |
| Two coordinators from the other three | 14 s, ended only by the heal | Ratis counts a pre-vote that it grants as word from the old leader. A candidate with a short log kept one voter "led", and that voter refused the only candidate that could win. Its log showed four such rounds in a row. | A member that has had no append for an election timeout grants any pre-vote with a good enough log. |
| A hub from a leader | 10 to 11 s | 4 s to notice, and then 6 s before the hub sent anyone away | It waits 3 s, and prefers coordinators that it cannot reach itself, which are on the other side. |
| Workers from all separate hubs | 11.6 s | Each dead address costs 2 s, and each coordinator sent the worker back to one | Addresses that just failed are tried last, and a worker returns to the hub that sent it. |

The second and third were worked out from the record's times and the code.
With these changes the same 15 cuts held, and the longest wait was 9.3 s, still for hubs cut from one leader.

## A hang that the fix for stranded hubs brought in

A hub that has lost a leader first sent its workers only to the coordinators that it could not reach, since those are on the other side of the
cut. One simulated seed in 500 then never finished: the workers could not reach that coordinator either, so they came straight back, for ever.
Now only the first try goes there, and later ones go round all the coordinators. Our first test of it passed without the fix, because
the run happened to finish elsewhere. `StrandedHubTest` checks instead that every worker has left the hub, and fails without it.
