package dev.knotwork.replication;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;

/** The state that one group replicates, kept in a folder of its own. It is opened on that folder by a factory. */
public interface Replica extends AutoCloseable {
    /** The index of the last entry that the state held when it was opened, or -1. Later entries are applied again. */
    long openedAt();

    /** Applies a committed entry. One thread calls it, in order. Indexes may skip. */
    void apply(long index, ByteBuffer entry) throws IOException;

    /**
     * Makes all that is applied durable, as of this index, so that the log up to it can go. Called on the apply thread.
     *
     * @return what another member must copy into an empty folder to open the same state
     */
    List<Part> checkpoint(long index) throws IOException;

    /** The first bytes of a file in the folder. They do not change while the file exists. */
    record Part(Path file, long length) {}

    /** This member leads, and has applied all that earlier leaders committed. Called on any thread. */
    void leading(long term);

    /** This member no longer leads. Called on any thread. */
    void following();

    @Override
    void close() throws IOException;
}
