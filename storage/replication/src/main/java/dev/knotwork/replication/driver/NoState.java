package dev.knotwork.replication.driver;

import dev.knotwork.replication.Replica;
import java.nio.ByteBuffer;
import java.util.List;

/** What a witness has in place of a replica. */
public record NoState(long openedAt) implements Replica {
    @Override
    public void apply(long index, ByteBuffer entry) {
        throw new IllegalStateException("A witness was given an entry to apply");
    }

    @Override
    public List<Part> checkpoint(long index) {
        return List.of();
    }

    @Override
    public void leading(long term) {
        throw new IllegalStateException("A witness was told to answer for its group");
    }

    @Override
    public void following() {}

    @Override
    public void close() {}
}
