# A member that had caught up still counted as one that had lost data

**Found by** the simulator's `replication`, once a new order of standing for election had changed its histories. It failed on 10 of 3,000 seeds. The code before that change failed on 3, all beyond the 1,000 that the suite plays.

**How it showed.** A new era began, so that an operator had to accept a loss, though no majority had lacked data at any one time.

**Cause.** A member stops counting as recovering at the first tick after its log has reached its floor. One that stopped before that tick started as recovering, and its peers' reports then raised its floor again.
With two others that really had lost data, it made a majority.

**Fix.** A member makes the same check as it starts, before it hears any report. It costs nothing.

**Tests.** `ReplicationTest` failed on seeds 500 and 13. Seeds 1 to 3,000 now pass.
