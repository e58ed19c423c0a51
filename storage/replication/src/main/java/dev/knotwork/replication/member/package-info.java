/**
 * A coordinator's members for the life of the process: starting, rebuilding and catching up, and who should lead.
 *
 * <p>A group's preferred member takes the lead once it has kept up for 2 seconds, or for a minute if it was too slow to
 * lead. When a leader's links close, the others stand in turn, 50 ms apart. A leader steps down after 2 seconds without
 * a majority. One whose disk is 0.3 seconds behind a majority's for 2 seconds hands over, if a majority can sync a
 * small file within 0.6 seconds. An error that nothing expected halts the process with status 70.
 *
 * <p>A group writes a checkpoint every 64 MB or 25,000 entries, within 20 seconds of a change, and at a clean stop. Its
 * log is about 130 MB while all members keep up, and about 256 MB or 100,000 entries while one lags. For a holder it
 * may be 1 GB, as long as that is enough. A member that needs entries which have gone copies the leader's checkpoint into {@code GROUP.incoming}, one group at a time. It
 * keeps its old state until then, so it needs room for one more shard.
 */
@NullMarked
package dev.knotwork.replication.member;

import org.jspecify.annotations.NullMarked;
