package dev.knotwork.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** The state that one group replicates, kept in a folder of its own. It is opened on that folder by a factory. */
public interface Replica extends AutoCloseable {
    /**
     * Opens the state. This happens again, after the last replica was closed, whenever the folder is replaced by a
     * peer's. An IOException from here or from the replica stops the member, which then tries its folder again. Only
     * a {@code DamagedDataException} has the folder replaced. Any other exception halts the process.
     */
    @FunctionalInterface
    interface Factory {
        Replica open(Path dir, Group group) throws IOException;

        /** Whether only a majority of the members need keep the state. See {@link #onMajority}. */
        default boolean allowsWitnesses() {
            return false;
        }

        /**
         * The same, for a state that is only ever read on the leader. Two members of five then as a rule open no replica,
         * and are sent no data while the other three keep up.
         */
        static Factory onMajority(Factory factory) {
            return new Factory() {
                @Override
                public Replica open(Path dir, Group group) throws IOException {
                    return factory.open(dir, group);
                }

                @Override
                public boolean allowsWitnesses() {
                    return true;
                }
            };
        }
    }

    /** The index of the last entry that the state held when it was opened, or -1. Later entries are applied again. */
    long openedAt();

    /** Applies a committed entry. One thread calls it, in order. Indexes may skip. */
    void apply(long index, ByteBuffer entry) throws IOException;

    /**
     * The same, with the place where the entry lies synced in the log. That file never changes up to the entry's end, so
     * a replica may make a hard link to it in place of writing the bytes again.
     *
     * @param whole whether another replica has returned true for this entry, so that this one need not look for what to refuse
     * @return whether it refused nothing in the entry, which must follow from the entries alone. False is always safe.
     */
    default boolean apply(long index, ByteBuffer entry, Path file, long offset, boolean whole) throws IOException {
        apply(index, entry);
        return false;
    }

    /**
     * Stands for an entry, where the log goes on from the best copy left after a majority lost data. Entries that were
     * committed after this place are gone.
     */
    default void resumed(long index) throws IOException {}

    /**
     * Makes all that is applied durable, as of this index, so that the log up to it can go. It never overlaps
     * {@link #apply}, and may repeat the last index.
     *
     * @return what another member must copy into an empty folder to open the same state
     */
    List<Part> checkpoint(long index) throws IOException;

    /** Whether to take a checkpoint at once, since that would free disk. It is asked after each {@link #apply}. */
    default boolean wantsCheckpoint() {
        return false;
    }

    /** The first bytes of a file in the folder. They do not change while the file exists. */
    record Part(Path file, long length) {}

    /** This member leads, and has applied all that earlier leaders committed. On any thread; it must not block. */
    void leading(long term);

    /** This member no longer leads. Called on any thread, and must not block. */
    void following();

    @Override
    void close() throws IOException;
}
