# 1.7: after a restore, or the remedy for a lost shard, no call ever ended

**Found by** two independent testers (models) at ca269c89. Item C9 comes from our own manual.

**How it showed.** In a cluster that had once run `forget`, a shard was emptied as the manual says, or was restored from a copy a few seconds older than the control group's.
No call ended, and `health` said healthy. On a later stripe it took no `forget`.

**Cause.** Hubs take a shard whose ticket is below the control group's for a deposed leader, and dial again for ever. Nothing ever raised the ticket.
The mirror image, a control group older than a shard, hung too. A later stripe's shard needs a ticket to serve, and only the first filling gave one.

**Fix.** Being out of step is now a reason to [mend](1.6-dangling-content.md), which ends with one new ticket and epoch everywhere.

- The control leader tells each shard the last census that began. A leader whose ticket is lower stops serving, so `status` and `health` show it as leaderless.
  I first had the control leader compare the tickets in the shards' reports. Those are up to a second old, so a `retain` rule would have made `health` flicker.
- A new cluster's shards get a first ticket in the background, and the control group then records that. From then on an empty shard cannot pass for a new one,
  even if nothing was ever forgotten. Holding every new shard back until the control leader had cleared it was simpler, but would have added some dozens of handshakes to every first start.
- `forget` refuses while a mending is due, since its own ticket would hide the gap.
- A later stripe whose shards are *all* empty is still not mended. That is what an unmounted disk looks like.

**Test.** `RestoreTest.aBackupMaySpanAForgetting` and `aShardGoesOnFromNothing`.

**Cost.** A new cluster writes two small entries in each shard in its first seconds.

**C9** also says that a majority waits while two coordinators are empty and a third is away. That stays, since the one that is away may hold the only copy of a confirmed result.
