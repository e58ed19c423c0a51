# Low and full disks

Three coordinators each had a 400 MB tmpfs, which a file beside their folders filled while an accepted call of 1,500 children ran.

| Free | Seen |
| --- | --- |
| 17 MB on all | New calls were refused as busy, the accepted one finished, and a waiting `run` ended 2 s after room was made. |
| None on one | The accepted call finished on the other two. The third was voting again within 6 s of getting room. |
| None on all | Callers were told that there was no majority. The accepted call gave the right answer 10 s after room was made. |
| None on all, and all restarted | See below. |

After the restart one member was reported as damaged, and rebuilt from its peers. Its `raft-meta`, which holds Raft's term and vote,
was empty. Ratis 3.3.0 writes that file through a stream whose `close` renames it into place, and closes the stream after a failed
write too. Every coordinator holds the same data, so they fill together, and a majority could have been damaged for good.

| Option | Why not |
| --- | --- |
| Start no member on a full disk | One that is running can still begin an election. |
| Keep a copy of the file | Ratis has no hook between writing a vote and acting on it. |

A member that has forgotten its vote is no worse than one with an old disk, and that case was already handled. So an empty file now makes
the member doubtful, and it takes its term from its peers. In the next run this happened again, and all earlier results were still there.

The same run wrote 790 kB of Ratis's stack traces to one log. Errors from libraries are now limited to one a minute for each logger, and that log had 141 lines
where it had had 8,244.
