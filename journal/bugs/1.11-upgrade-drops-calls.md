# 1.11: an upgrade dropped accepted calls, and did not start over an old install

**Found by** an independent tester (a model) at ca269c89. Item C38 comes from our own changelog.

## Accepted calls

**How it showed.** A run had unfinished calls when its cluster was upgraded from 36bc172. Afterwards they were gone, and `runs` called the run finished.

**Cause.** An accepted call names its function by an identity and its arguments by an encoding, which a new release computes differently. The new control leader skipped what it could not use.

**Fix.** A coordinator whose folder is in an earlier format reads that folder's ledger before it changes anything, and refuses to start if calls are unfinished (`UpgradeGate`).
The old release then still opens the folder. One folder cannot decide alone, since a member that lags may lack a call or its end. So the coordinators ask each other,
and go on when a majority have nothing unfinished, or when one has been converted already.

Keeping the calls was the other way. It would need the old identities and encodings for as long as such a call lasts, and those are what gave wrong answers.

**Test.** `ReleasedFolderTest` opens folders that both releases wrote, and one from ca269c89 with unfinished calls, which must be refused and unchanged.

**Cost.** An operator must let runs end, or cancel them, before an upgrade.

## Installing over an old release

**How it showed.** Unpacked over 36bc172, the archive did not start.

**Cause.** Both builds called themselves 0.1.0, and the command put all of `lib/` on its class path, old libraries included.

**Fix.** This build is 0.2.0. Its jars are in `lib/0.2.0`, which `lib/version` names. A checkout's build removes the jars of other versions, since scripts name them by a pattern.

**Test.** `DistributionIT` unpacks the archive over a folder with stale jars.
