# The operator's tools

Found by a tester (a model) at f995bbe6, f6a145cf and 5348b730, on three busy cores, so no time limit was judged. `kit.py`, `private.py` and `Desk.java` are shared.
The cases that need an earlier build clone and build it, unless `OLD` names a built checkout. The two of `finalize` take f995bbe6 as that build for as long as the checkout cannot work beside the release.

## going-back-starves-shard
- Kind: all calls hang, and `health` says healthy. Plain use: going back from 5348b730 to the release. By reading, so does any change of the control leader to an old coordinator during an upgrade.
- Promise: U3, U5 and B16.
- Shows: A shard's leader has the new build, and the control leader has just gone back. A run saves a quarter of the free disk and stops, with 113 of 150 MB free. A small call then hangs too. 2 of 2 runs. With several shards, each has only its part of that quarter.
- Cause: A message gained a meaning inside level 1, which `FrozenLevelsTest` cannot see. Since b0be514e the control leader sends each shard a `DiskRoom`, and `Committer` saves nothing beyond it. A `DiskRation` never lapses, and the release's control leader sends none.
- Fix: Send rations only from level 2 on, or end one when the link that brought it closes.

## rolling-upgrade-refused
- Kind: an upgrade by the manual cannot begin. Plain use. 8f3ddedc has ended it.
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
- Shows: Disks of 900 MB have 374 MB free, and nothing new is saved. After the `forget` one has 34 MB, and runs get the busy error until two minutes after the backup is stopped, when its pins lapse. `health` names only the disk, and the manual's remedy is another `forget`. With one shard, the disk filled up, and that coordinator discarded its copy and fetched it again. No answer was lost. 2 of 2 runs, the second at 5348b730, and one with one shard.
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

## What held

Each was tried once or twice.

| Trial | Size |
| --- | --- |
| `release-data-opens`: the release's folders and its backup, opened at level 2 and edition 3, with `finalize` and `forget` | 230 first answers that take or return 42 kinds of value, a weight and the audit record |
| `upgrade-under-load`, from the release to 5348b730, back, and forward again, with runs of both builds asking for the same calls | Nine restarts, and 4,220 answers with no error or change |
| Runs that were submitted by either edition, and fetched by the other, across going back | Two runs, with the same first answers |
| `finalize` beside an old worker, and in the middle of a run with large answers | The first was refused, and the second run ended. |
| One coordinator's disk fills during a backup, and then all three are full | The backup went on from the others. The next failed with an error, and the one after it restored all 35 first answers. |
| All three coordinators are drained | The last stayed at work. |
| New stripes are given up, and begun again at the same addresses after a `forget` | 40 first answers |
| Two stripes and a separate hub: `forget` and a backup between the builds, `finalize` with a machine old or down, and a restore | 30 first answers, and both refusals |
| `inspect --run`, `profile`, `fetch` and `runs` for the release's runs | All opened. |

## Leads

- After a new edition, `inspect --run` computes an old run's children again, and says so, although their results are still saved. `diff --runs` says "It is the same call" across editions. Neither was tried with a result that the edition changes, or with a new `Bundle.VERSION`.
- By reading: a later stripe's machine that starts on an empty folder, with a list from before the control leader's move, is stranded as in `move-strands-new-stripe`.
- By reading: `forget` writes its line for `audit` before its job, so one that fails between the two is listed and never carried out.
- By reading: a `Pin` that cannot make its links stops the member, so a backup could stop each in turn on a file system that has none.
- A second stripe's machine was restarted with the release just after `finalize`. In one of two runs it did not exit, and ran on refused by its peers. Its file `level` had probably not been written yet.
- Not tried: an upgrade with five coordinators, an archive that is unpacked over the old one across editions, and a restore onto disks at which accepted calls pause.
