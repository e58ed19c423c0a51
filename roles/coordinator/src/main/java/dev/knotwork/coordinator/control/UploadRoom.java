package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Link;
import dev.knotwork.protocol.NodeMessage.DiskRoom;

/** Rations uploads as a disk nears its reserve, so that they stop there although it is measured only once a second. */
final class UploadRoom {
    private static final long PAUSE_NANOS = 900_000_000;

    /** More than a disk can take between two measurements. */
    private static final long AMPLE_BYTES = 8L << 30;

    private static final DiskRoom AMPLE = new DiskRoom(Long.MAX_VALUE, "");

    private final Coordinators coordinators;
    private final Fleet fleet;
    private DiskRoom told = AMPLE;
    private long dueAt = Long.MIN_VALUE;

    UploadRoom(Coordinators coordinators, Fleet fleet) {
        this.coordinators = coordinators;
        this.fleet = fleet;
    }

    void opened(Link hub) {
        if (!told.equals(AMPLE)) {
            hub.send(told, 0);
        }
    }

    /** A coordinator has reported. */
    void review(long now) {
        String shortage = coordinators.lowDisk().orElse("");
        if (now < dueAt && shortage.isEmpty() == told.shortage().isEmpty()) {
            return;
        }
        dueAt = now + PAUSE_NANOS;
        long spare = coordinators.leastSpareDisk();
        DiskRoom room = spare >= AMPLE_BYTES
                ? AMPLE
                : new DiskRoom(
                        Math.ceilDiv(
                                Math.max(0, spare + 1),
                                2L * Math.max(1, fleet.links().size())),
                        shortage);
        if (!room.equals(AMPLE) || !told.equals(AMPLE)) {
            told = room;
            fleet.tellAll(room);
        }
    }
}
