# Calls ran twice when busy shards changed leaders

**Found by** a run on 800 cores, in which ten shards were handed over from slow coordinators. Of 809 million calls, 3,285 ran twice. The digest was right.

**Likely cause, not confirmed.** A new leader granted nothing until every hub had repeated what it held, or for one second at most. Under that load a shard has some hundreds of thousands of claims, and each that is repeated
takes the slow path, with a search of the store. By estimate that takes about the whole second. The last hubs' keys would then go to other claimants.

**Change.** Each hub that finishes extends the period to half a second from then, up to three seconds in all. A hub that never speaks extends nothing. `SlowRepeatScenarioTest` plays that schedule.
