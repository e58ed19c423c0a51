# Two syncs for a write, not three

## The problem

A member acknowledged an entry after three syncs in turn: the log, the file `synced`, and the outside mark. Every dependent call waited for all three.
On 80 coordinators the threads that write were also the largest cost of their own: 0.27 of a core each, for 430 flushes a second, against 0.05 to 0.09 for applying.

Both marks must follow the log. One that a power cut left ahead of its log could not be told from a log that has lost its end ([J5](bugs/J5-mark-behind-after-power-cut.md)).
So two syncs in turn is the floor for as long as a lone member must notice that.

## Options

| Option | Verdict |
| --- | --- |
| Sync both marks side by side | Built, as `bb25bdc5`. It needs a third thread, and a rule for an outside mark that a power cut leaves one write ahead. The wait fell, but the CPU rose. |
| **Sync only the outside mark, and write `synced` without a sync** | Chosen. |
| Sync only `synced` | An image from just before a power cut would pass again, which is J5. |
| One mark for all the members of a machine | Not built. A coordinator of the night wrote about 140 times a second, and a mark takes a millisecond or two, so few would meet unless they waited for each other. |
| No mark for a witness's headers | Not built. They come with heartbeats, and are about a tenth of the writes. |

I had taken the two marks for two jobs: `synced` finds a short log, and the outside mark an old image. But the outside mark has the log's end too, and a member without one is in doubt anyway.
An old image of a log that has only grown *is* a short log. So growth no longer raises the count of writes, which now counts starts, writes of the hard state and cuts. A start holds the log to the
higher of the two ends, unless `synced` has a later count, as it does when a cut or an install was interrupted. The files' formats are unchanged.

- A cut still syncs both, the folder's first.
- A lone member has no outside mark, and one that cannot keep it has none that counts. Both sync `synced`.
- `synced` is still written each time, so a short log is noticed even if the outside marks have been set back. **One case is given up:** the marks are set back, which the manual forbids,
  *and* the log loses its end, *and* the power fails before the kernel has written `synced`.

The mark has a thread of its own (`Marker`), so the next entries are written meanwhile. A cut waits for the marks under way, or a late one would put the end beyond the log.

## Figures

`ReplicationBenchmark`, shortened, on 3 cores of a busy machine, old and new in turn, but for the last column on slow disks, which was measured later. Slow disks add 1.3 ms to each `fdatasync`. Times are medians in ms.

| | Three in turn | Side by side | Outside only |
| --- | --- | --- | --- |
| A lone entry, slow disks | 5.9, 6.7, 6.1 | 4.3, 4.9, 4.5 | 4.2, 4.3 |
| An entry of 128 KB at 40 MB/s, slow disks | 8.4, 9.4, 7.1 | 6.4, 7.2, 6.7 | 5.0 to 5.8 |
| A lone entry, this disk | 1.1, 1.5, 1.6, 2.0, 1.2 | 1.0, 1.1, 1.1 | 0.9, 1.2 |
| An entry of 128 KB, this disk | 1.9 to 2.7 | 2.4 to 3.1 | 1.8 to 2.1 |
| Its CPU, in us for 75 bytes | 1.5 to 1.9 | 2.1 to 2.6 | 1.5 to 1.7 |

I had expected side by side to cost nothing. But a sleep and a wake cost tens of microseconds on a virtual machine, and a sync has three or four of them. With one sync fewer and one thread more, the CPU is as it was.

## Checks

`WriterTest` holds each sync until the test lets it go. `OldFolderTest` has the power cuts and images, among them an image whose log is long enough but has entries that were since replaced.
The plant `old-image-passes` must now take out both comparisons with the outside mark.

`bin/faults --seed 1 --faults kill-leader,lose-log-end,old-image,kill-all` ran twice on 3 cores. P1 to P3 and P5 held. **P4 broke** in both, while ten JVMs started again after `kill-all`: calls stood still for 29 and 11 s.
`f31b5cb3` broke it at the same place on those cores, for 18 s. The power cuts of `--drives` were not run, and nor were the plants `old-image-passes` and `short-log-passes`.
