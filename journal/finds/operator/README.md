# The operator's tools

Found by a tester (a model) at f995bbe6 and f6a145cf, on three busy cores, so no time limit was judged. `kit.py`, `private.py` and `Desk.java` are shared.
The cases that need an earlier build clone and build it, unless `OLD` names a built checkout. The two of `finalize` take f995bbe6 as that build for as long as the checkout cannot work beside the release.

## rolling-upgrade-refused
- Kind: an upgrade by the manual takes the cluster down. Plain use.
- Promise: U3, each release works beside the one before it.
- Shows: The first coordinator that is restarted with the new build and those of 6d27e7b0 refuse each other: "the caller has the messages 1.a4286e57 and the node has 1.ad77d731". It stays down for `health`, so the manual's loop ends there. 2 of 2 runs.
- Cause: A released format was edited together with the file that guards it. b22d2ae0 made `RepeatShard` into `RepeatShards` inside level 1, and replaced `levels/1.txt`. `RollingUpgradeTest` makes both its builds from the same sources, so it cannot see that.
- Fix: Keep `RepeatShard` as `@Until(1)`, mark the other `@Since(2)`, and take the file's messages from 6d27e7b0.

## upgrade-keeps-wrong-results
- Kind: wrong answer. Plain use. Raising the edition in 751cb4dc has ended it.
- Promise: U6 and B12. A release that fixes a bug which may have saved a wrong result has a new edition.
- Shows: The release saves a time that a function read through its log. The later build refuses that function for any other argument, and serves the saved time. 2 of 2 runs.
- Cause: `Rules.EDITION` stayed at 2 through those fixes.

## move-strands-new-stripe
- Kind: the cluster serves nothing. By the manual, with no fault: the coordinator that leads the control group is moved while new stripes copy their keys.
- Promise: G10, U9 and B16. "Running nodes and clients learn the address by themselves."
- Shows: `await-stripes` says that all is ready. After the old machines' restart, `health` says "Shard 1 has no leader" and every run fails, with all six machines up. The old machines cannot go back by then. 2 of 2 runs. A move of another coordinator does no harm.
- Cause: A list of addresses that is read once. `Leaders(Supplier<Stripes>, …)` follows the shards' machines, but copies `controlMembers` as it is made. `StripeGrowth.awaitUse` and each `Filler` so ask the old address and two followers for ever, and the lead returns to the moved seat.
- Fix: Ask the supplier each time.

## forget-beside-backup-fills-disk
- Kind: all new calls are refused, for as long as a backup takes. Plain use: `forget`, or by reading a pass of `retain`, beside `backup`, where first answers or named content take more room than is free.
- Promise: O1 and BK1. `forget` frees the disk, and a backup stops no node.
- Shows: Disks of 900 MB have 374 MB free, and nothing new is saved. After the `forget` one has 34 MB, and runs get the busy error until the backup is stopped. `health` names only the disk, and the manual's remedy is another `forget`. With one shard, the disk filled up, and that coordinator discarded its copy and fetched it again. No answer was lost. 2 of 2 runs.
- Cause: Two users of the same room that do not know of each other. A cut copies what stays, and counts on each step freeing the old files. The backup's `Pin` has links to those. `Forget.requireRoom` goes down to 8 MB, far below the reserve, and `StripeRoom` leaves out a full minority.
- Fix: Have a cut wait while its copies would take a pinned machine below the reserve, or let a pin give up each file once it has been read.

## finalize-misses-old-backup
- Kind: backups stop, and `health` says healthy. One slip, which `finalize` is there to catch.
- Promise: U4. `finalize` exits with 1 while an old client is connected, and step 4 of the upgrade names `backup --every` among the clients.
- Shows: The old `backup --every 5s` is taking backups and following orders. `finalize` exits with 0. No backup is taken after that, and the command never exits, so its unit does not start it again with the new archive. 2 of 2 runs.
- Cause: `BuildList` has only the links of hubs. A backup keeps its links to the coordinators' service for operators, and opens a client's for only a moment.
- Fix: List the builds on `Orders`' links too, and have the command exit when its level is refused.

## finalize-spoils-earlier-backup
- Kind: the last way back is lost. Plain use: `backup --every` runs through `finalize`, as step 4 has it.
- Promise: "A backup from before still opens in either release."
- Shows: The old release's `restore` of the latest backup, which is from before `finalize`, exits with 0. Every coordinator then exits with 70 as it starts. An earlier number should still open, until the next backup prunes it. 2 of 2 runs.
- Cause: That of `backups/forget-reaches-both-backups`. The level's row counts as an order, so `copyOrders` puts it into the latest backup, and later revisions prune the earlier ones. A manifest has no level, so `restore` cannot refuse either.
- Fix: Take a new backup when the level rises, and copy no orders across it. Record the level in the manifest.
