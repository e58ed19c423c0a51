# Backing up a running cluster

## The problem

A backup stopped two of five coordinators, so no failure was tolerated meanwhile. A restore took six steps by hand, and undid later orders: in a trial a revoked user got in again.

## How the bytes leave a coordinator

These options were argued, not timed.

| Option | Verdict |
| --- | --- |
| A reader on Raft's port, with the peers' copy | Its greeting needs a seat, and a link that stalls for 6 s is closed, which a limit on the rate or a slow store would bring about. |
| The coordinators write to the place | Each would need its keys or its mount, and the S3 client in its heap. |
| Export records, and not files | Any holder could then continue another's copy, and indexes would not be copied. But a restore would have to index billions of results, and it is a second format to keep. |
| **The operator service pins a checkpoint by hard links, and gives it in pages** | Chosen. It needs no new message. Pages travel as base64 in JSON, which costs a third more bytes. |

Files are stored in pieces of 8 MB, named by their digests. Holders' files differ, so a backup stays with the machine that it last read from. Merged index files are copied again: in one trial a backup of 56 MB after one of 29 MB wrote 40.

## How later orders come back

| Option | Verdict |
| --- | --- |
| Ship the audit record, and replay it before `accept-loss` | An event holds only the words of an order. A `drop` would get another salt, a `forget` another cut, and each new kind of order would need a replay. |
| **Copy the whole control group again whenever it takes an order** | Chosen. A mending already copes with a control group that is later than the shards, so nothing is replayed. |
| The control leader ships it by itself | It would need no running command, but again the keys on every coordinator. And a rehearsal's cluster would inherit the place, and write its own orders into it. |

So orders after a backup need `backup --every`, and one that is given in the last second before a disaster may be missing. `restore` prints how far they go.
A mistaken `forget` comes back too, which is why two backups are kept and only the latest takes orders.

## Why a restore is sound

- **Nothing is served unasked.** Every restored member is in doubt, so each group begins a new era, the cluster is held, and the shards are mended. That is the path of a folder copied by hand, which `RestoreTest` covers.
- **All that was confirmed before the backup is in it.** A majority is asked for its terms, the leader of the latest says how far it has applied, and a checkpoint must reach that place in that term. A deposed leader or a lagging holder cannot give one.
- **Forgetting goes on meanwhile.** We had expected to hold it off. But the control group is copied last, so it knows every cut that any shard has seen, and the mending applies those to the earlier copies.
- **Two pasts are never mixed.** A cluster that is held or needs mending is refused, before and after the copy, and so is one whose latest mending has changed. Orders from after a mending are not added to shards from before it.
- **A shard whose holders were not restored waits,** since witnesses get folders that say where its log had reached.
- **Damage is not copied.** The coordinator reads each new file against the store's own checksums, and `restore` does so again. A disk that was set back keeps its inodes, so the last known piece of a grown file is read again and compared.
- **Two commands need no lock.** A piece's name has the number of the backup that wrote it, and a manifest is created only if absent. See `Catalog`.

## What it costs

Six runs on one quiet machine of 32 cores, with five coordinators and the default rate. The command, the cluster and the place shared the cores and the disk. The run is `stress --portfolios 1000 --scenarios 140 --cost 10`, and every answer was right.

| Thousands of calls a second, alone | 747 | 803 | 773 | 805 | 773 | 762 |
| --- | --- | --- | --- | --- | --- | --- |
| Beside a first backup | 696 | 735 | 759 | 760 | 665 | 716 |
| That backup, of 2.1 to 2.3 GB, in seconds | 35 | 31 | 30 | 35 | 32 | 31 |

That is 60 to 74 MB a second, where the limit was 100. We have not found out why. Each file is checked at the limit before it is read, which the few shards at the end cannot hide.

## What is left

- Nobody has backed up a whole night.
- Ten backups finished while coordinators were killed and frozen, and the last was restored. But the load had stalled after 100 first answers, so that trial compared no answers.
- `up` refuses a folder that `restore` has made afresh, since it lacks `cluster.json`, although `restore` prints that very command. A tester, which was a model, found that. Our tests restored into folders that had the file.
- With `--every`, the control group may know a submitted run whose inputs are in no shard's copy. In a trial two such runs were still "running" after a minute. By reading, each attempt waits three times 30 s for the chunk, and the run fails after 12. The mending could end such runs at once.
- A first answer that a `forget` kept is dated anew, and the backup has its older date. If a later `forget --first-answers` with an age cuts between the two, the restore frees an answer that the cluster had kept.
- A machine's `restore` reads only the pieces that it needs, and checks that the others exist. `backup --verify` reads all.
- The S3 client is 30 jars and 8.7 MB. Its check on SeaweedFS is `verify/s3-backups`, which is run by hand, since the store takes long to start.
