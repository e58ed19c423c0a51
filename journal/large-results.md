# Many results of 16 KB

## The problem

A program that sums such results up a tree and then reads them again had full slots at first, and then nearly idle ones. The guess was that parents which hold megabytes stop the spread, or that reads lack flow control.

## Where the time goes

`bench/kinds/Exposure 2 200000` has 3.2 GB of results, from about 60 s of work. It ran once at 5022a272 on 32 cores, with five coordinators on one disk.

| Seconds | CPU in use | Written | What happens |
| --- | --- | --- | --- |
| 0 to 4 | 9 to 13% | Nearly nothing | One thread in the client, and then one on a worker, builds, encodes and decodes the tree of 200,000 trades. |
| 4 to 20 | 44 to 80% | About 450 MB a second | The leaves |
| 20 to 27 | 20 to 59% | About 520 MB a second | The leaves have ended, and their results wait for the disk. |
| From 28 | About 60% | Nothing | They are read again. It was stopped at 30 s. |

Three holders write 9.6 GB, which takes about 18 s on that disk. **So the bound of this kind is the disk's, and not the 2 s of its work.** The idle slots are the backlog draining.
A call of 1 ms on each of 384 cores would need 18 GB a second. Doubles do not compress, and a result must be on three disks before anybody sees it, so only more disks help.

With calls of 2.3 ms (`Books hierarchy` with 2,000 days), 1.5 GB of results took 16.5 s for a bound of 4.7 s of work, or about 9 s of disk. The servers took 85 s of CPU, or 0.9 ms for each result, and the host withheld 135 s.

## Reads

Three things in the store kept a shard to one read at the disk, although it hands out sixteen jobs at a time.

| Before | Now |
| --- | --- |
| One monitor around every read of the log's files | It covers only the table of open files, each of which has a count of its readers. |
| A large record took a read for its head, and another for the rest. | In a file of large records, the first read is a little over their mean size, up to 40 KB. |
| The newest 512 MB were read on the shard's own thread, even once they had left its memory. | Large records that are not in memory go to the reading threads. Small ones are as before. |

**No gain was shown.** Reading 40,000 results again, after the page cache was emptied, took 7.3, 6.6 and 6.9 s before, and 6.2, 6.5 and 5.6 s after. With the cache full it took 5.1 and 5.9 s.
Those four cores were shared with tests and fully busy, and that disk answers from its host's cache. By arithmetic, a disk that takes 0.5 ms a read served a shard 1,000 such results a second, and can now serve up to 32,000. That needs a run on separate machines.

## What stands in the way

- A read took about 0.4 ms of CPU in all on those cores. It is encrypted and decrypted on two links, and copied about ten times. No method has a tenth of the samples.
- A large immutable tree is encoded, stored and decoded again at each level, since no key may change. That is the serial start.
- Parents that hold megabytes were not seen to stop the spread at this size. The run on 384 cores was not repeated.
