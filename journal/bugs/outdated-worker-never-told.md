# An outdated worker could miss the news for ever, and block every census

*This entry describes [work whose code is not in this history](../work-that-was-set-aside.md).*

**Found by** `UpkeepTest` in the whole suite, at d97fcd27: `bin/simulate mending --seed 50`.

**How it showed.** After a mending, with no fault left, no census succeeded for 60 s, so no content could be freed. One worker did no work. No answer was wrong, and no data was lost.

## Cause

A hub told a worker of an earlier epoch that it was `Outdated`, and closed the link at once. A closed socket answers whatever reaches it with a reset, which can discard what the other end has not read. Here the worker's answer to an echo was still on its way, so the worker never heard that it must restart.

It tried again every 200 ms. Hubs send echoes every 200 ms too, so the same race was lost 344 times in a row. Each visit looked like a worker that is between two hubs, for which a hub fails every census for 2 s.

Recent changes to forgetting, leads and lost hubs were suspected first, but the trace shows no part of theirs in it. The race has been seen only in the simulator. Real sockets close in the same way, though real timers are unlikely to stay in step for long.

## Fix

The hub drops all that it holds for the worker or client at once, and ignores whatever else it says, but leaves the link open for 4 to 5 s (`Dismissals`). A census does not wait for such a link. `CensusScenarioTest.anOutdatedWorkerHasTimeToHearSoButIsNeitherHeardNorAwaited` checks each of these.

## Considered, and not tried

- Jitter in the retries would end the lockstep, but leave the news to chance.
- A census could disregard the visits of an outdated worker, but the worker would still never restart.
- Every socket could close its output first, and read until the other end closes. That would protect every last word, but changes how all links end.
