package dev.knotwork.replication.raft;

import java.util.List;

/**
 * What a {@link Raft} needs of the world. No method may block or call back. Writes reach the disk in the order of the
 * calls, and the host counts them off with {@link Raft#synced}.
 */
public interface RaftHost {
    long nowMillis();

    /** The seconds since 1970, which serve only to number an {@linkplain Position#era era}. */
    default long epochSecond() {
        return 0;
    }

    void send(int seat, Message.Envelope envelope);

    /** A write that replaces the hard state. */
    void save(HardState state);

    /** A write that replaces the log from the first of these entries on. */
    void append(List<Entry> entries);

    /** This leader's log no longer reaches back to this member's. It is repeated for as long as that holds. */
    void wantCheckpoint(int seat);

    /** A leader's log continues this member's, so any checkpoint that was wanted is not needed. */
    void unwantCheckpoint();

    /** This member should start again as a witness, with an empty checkpoint here. See {@link Raft#installing}. */
    void wantEmptyCheckpoint(Position at);
}
