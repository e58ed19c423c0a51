package dev.knotwork.backup;

import dev.knotwork.coordinator.backup.Rate;
import dev.knotwork.coordinator.backup.Request;
import dev.knotwork.protocol.Address;
import dev.knotwork.replication.raft.Position;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** A checkpoint that one machine holds for this backup. */
final class HeldCheckpoint implements Closeable, FileCopier.Source {
    private final CoordinatorLinks coordinators;
    private final Address machine;
    private final Rate rate;
    private final Request.Opened opened;

    /** It is refused unless it reaches this place in the log. */
    HeldCheckpoint(CoordinatorLinks coordinators, Address machine, String group, Position least, Rate rate)
            throws IOException {
        this.coordinators = coordinators;
        this.machine = machine;
        this.rate = rate;
        opened = coordinators.ask(machine, new Request.Open(group, least.index()), Request.Opened.class);
        if (!new Position(opened.term(), opened.index()).reaches(least)) {
            close();
            throw new CoordinatorLinks.Refused(machine + " is behind");
        }
    }

    Request.Opened opened() {
        return opened;
    }

    @Override
    public void check(String file) throws IOException {
        coordinators.ask(machine, new Request.Check(opened.pin(), file, rate.bytesPerSecond()), Boolean.class);
    }

    @Override
    public byte[] read(String file, long from, int length) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(length);
        while (bytes.hasRemaining()) {
            int page = Math.min(bytes.remaining(), Request.PAGE_BYTES);
            rate.passed(page);
            bytes.put(coordinators.ask(
                    machine, new Request.Read(opened.pin(), file, from + bytes.position(), page), byte[].class));
        }
        return bytes.array();
    }

    @Override
    public void close() throws IOException {
        try {
            coordinators.ask(machine, new Request.Close(opened.pin()), Boolean.class);
        } catch (CoordinatorLinks.Refused _) {
            // The pin lapses by itself.
        }
    }
}
