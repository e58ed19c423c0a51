# 19.5 Lost calls of plain loops and of doors waited

**Found by** a tester, which was a model, at 6d27e7b0 (`ledger/lost-loop-restarts-serially`, `ledger/lost-door-waits-in-line`).

**How it showed.** A killed worker's calls of 4 s began again one after another, the last after 31 s. Its running `atOnce` queries began again after 36 s, behind 400 others.

**Cause.** A worker named no call that looking ahead had started, and those are most of a plain loop's. Permits were given in order of arrival.

**Fix.** Early calls are named like any others, and so is every door that is on a slot. A door's line puts lost calls first, by their ranks (`DoorLine`).

**Cost.** After a loss, an early call that plain Java never reaches can run without its parent until it or its run ends. That was already so for a `map`'s items.

**Tests.** `AnnouncerTest` and `DoorPermitsTest`.
