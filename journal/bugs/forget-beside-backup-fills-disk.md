# A `forget` beside a backup filled the disks

**Found by** a tester, which was a model.

**How it showed.** With 374 of 900 MB free, a `forget` during a backup left 34 MB, and new calls were refused until the backup was stopped.

**Cause.** A cut copies what stays, and counts on the old files going. The backup's pin had links to them.

**Fix.** A pin ends when it holds more than a reserve of deleted files on a disk with less than three reserves free. The backup goes on from a later checkpoint. Having the cut wait would have kept a filling disk from being freed for hours.

**Cost.** On such a disk a backup copies the moved part again, and may fail and be repeated.

**Test.** Only the tester's case, which needs a small disk.
