# 1.1 A copy spread one flipped bit to every holder

**Found by** an independent tester, a model, at ca269c89 (`store/copy-spreads-damage`, `store/replacing-disks-spreads-damage`).

**How it showed.** One bit flipped in an old result on a leader. The two other holders then needed a copy, after an absence or on new disks. Both
took the damaged store, `health` said healthy, and after a restart 0 of 200 saved results came back.

**Cause.** The copy's checksums were made from the bytes as the sender read them, so they covered only the link. Opening a store reads only its newest part,
so the copy passed, and the sound store was deleted. A receiver that found the damage later never told the sender. The scrub began at the start after every
restart, paused a day after each pass however long that took, and skipped the control group, the logs and the `member` file.

**Fix.** One mechanism now serves the copy and the scrub. Each kind of group lists a `FileCheck` for every file of its last checkpoint, without opening it (`StoredFiles`, `ControlReplica.checks`).

- After each round of a copy, the receiver runs the checks of the files that changed. A file with no check fails the copy. Nothing is installed before that.
- If a check fails, the receiver names the file to the sender and turns to another peer. The sender believes only its own reading of that file.
- A member remembers proven damage until its folder is replaced. Meanwhile it gives no copies, rests, shows in `health`, and hands over the lead if it is asked for a copy.
- `Scrubber` runs the same checks for every group, reads back the log, and rewrites a damaged `member` file from memory. It records the last file that it checked, and sets its rate to finish in 12 hours.

**What nearly failed.** Stepping aside was not enough on paper. A witness that leads hands over to the first holder with the whole log, which is the damaged one, and
only the witness's log could feed the two others. So a witness now keeps the lead from a resting holder while a fit one is catching up.
The first version of the tests waited for a scrub to pass before harming a file, and on a loaded machine the scrub ran before there was a file.

**Tests.** `HiddenDamageTest`, the store's `DamageTest`, which now runs the checks on every kind of harm to every file, and the harness's `damage-in-copy`.
The simulator has no files, so it cannot show this bug.
With the check taken out, both tests of copies fail. The harness's run fails too, but breaks no promise: the new disk copies the damage again and again and never joins, so the second disk is not replaced. It is therefore not among the planted bugs.
The scrub's test still passed with the repair of the `member` file taken out, probably because other writes replace that file too, so that repair has no test that fails without it.

`stress` gave the right digest on five coordinators while a bit was flipped on one and another's disk was replaced. The copy found the damage, and the leader was rebuilt.

**Cost.** A receiver reads each copied byte once more, mostly from the page cache. The scrub writes one small file for each file that it checks. Turning to another peer starts the copy again.

**Not covered.** The scrub leaves out the small files `synced`, `coordinator` and `stripe`, and the oldest entry of a log. Each is checked at a start, where damage means doubt or a refusal with its remedy.
