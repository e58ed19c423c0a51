package dev.knotwork.worker.isolation;

import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildAttempt;
import dev.knotwork.worker.slot.Slots;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says which attempt each slot of a child process ran last, and which native libraries it had. It is a mapped file, so it outlives the child however that
 * dies.
 */
public final class LastCallFile implements Slots.Witness {
    /** Slots write to separate cache lines. Each has the attempt's number, and the time when it entered. */
    private static final int SLOT_BYTES = 64;

    private static final int ENTERED_AT = 8;
    private static final int RUNNING_AT = 16;

    /** A length and a footnote. It has room for the most libraries that a program may load, with the longest paths. */
    private static final int LIBRARIES_BYTES = 512 << 10;

    private final ByteBuffer page;
    private final ByteBuffer libraries;

    public LastCallFile(Path file, int slots) throws IOException {
        try (FileChannel channel =
                FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
            page = channel.map(FileChannel.MapMode.READ_WRITE, 0, (long) (slots + Slots.RESERVES) * SLOT_BYTES);
            libraries = channel.map(FileChannel.MapMode.READ_WRITE, page.capacity(), LIBRARIES_BYTES);
        }
    }

    /** Only one thread may call it at a time. */
    public void noteLibraries(byte[] footnote) {
        libraries.put(Integer.BYTES, footnote).putInt(0, footnote.length);
    }

    /** Those of the program that has last added one. */
    byte[] readLibraries() {
        byte[] footnote = new byte[libraries.getInt(0)];
        libraries.get(Integer.BYTES, footnote);
        return footnote;
    }

    @Override
    public void enter(int slot, Attempt attempt) {
        int at = slot * SLOT_BYTES;
        page.putLong(at, ((ChildAttempt) attempt).id)
                .putLong(at + ENTERED_AT, System.nanoTime())
                .put(at + RUNNING_AT, (byte) 1);
    }

    @Override
    public void leave(int slot) {
        page.put(slot * SLOT_BYTES + RUNNING_AT, (byte) 0);
    }

    /**
     * The attempts that may have ended the process, the latest to start first: those on a slot, or if there were none,
     * the last of each slot, which may have left a thread behind.
     */
    List<Long> read() {
        List<Integer> used = IntStream.range(0, page.capacity() / SLOT_BYTES)
                .mapToObj(slot -> slot * SLOT_BYTES)
                .filter(at -> page.getLong(at) != 0)
                .sorted(Comparator.comparingLong(at -> -page.getLong(at + ENTERED_AT)))
                .toList();
        List<Integer> running =
                used.stream().filter(at -> page.get(at + RUNNING_AT) != 0).toList();
        return (running.isEmpty() ? used : running)
                .stream().map(page::getLong).distinct().toList();
    }
}
