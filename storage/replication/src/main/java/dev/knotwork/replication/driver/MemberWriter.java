package dev.knotwork.replication.driver;

import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Does one member's writes in order, on its own thread. All that arrive during one sync share the next. */
final class MemberWriter {
    private static final Write END = new Write(null, List.of());

    private final MemberFolder folder;
    private final LogFiles log;
    private final BlockingQueue<Write> queue = new LinkedBlockingQueue<>();
    private final ArrayDeque<Entry> cached = new ArrayDeque<>();
    private long cachedBytes;

    private record Write(@Nullable HardState state, List<Entry> entries) {}

    MemberWriter(MemberFolder folder, LogFiles log) {
        this.folder = folder;
        this.log = log;
    }

    void save(HardState state) {
        queue.add(new Write(state, List.of()));
    }

    void append(List<Entry> entries) {
        queue.add(new Write(null, entries));
    }

    /** Drops the writes that have not begun, as a crash would. No more may follow. */
    void close() {
        queue.add(END);
    }

    /** @param onSynced takes how many more writes are on the disk, on another thread */
    void run(IntConsumer onSynced) throws IOException, InterruptedException {
        try (Marker marker = new Marker(log, onSynced, this::close)) {
            writeAll(marker);
        }
    }

    private void writeAll(Marker marker) throws IOException, InterruptedException {
        List<Write> batch = new ArrayList<>();
        while (true) {
            batch.add(queue.take());
            queue.drainTo(batch);
            if (batch.contains(END)) {
                return;
            }
            // The latest hard state goes first, so that the disk never has an entry without its term.
            for (Write write : batch.reversed()) {
                if (write.state != null) {
                    folder.save(write.state);
                    break;
                }
            }
            for (Write write : batch) {
                if (write.state == null) {
                    if (log.replacesAny(write.entries)) {
                        marker.awaitAll();
                    }
                    log.write(write.entries);
                }
            }
            OptionalLong last = log.syncEntries();
            batch.forEach(write -> write.entries.forEach(this::cache));
            marker.add(batch.size(), last);
            batch.clear();
        }
    }

    /**
     * A synced entry may wait long to be applied, and can be read back from the log, so only the newest keep their data.
     * A witness has no use for any until it leads.
     */
    private void cache(Entry entry) {
        cached.add(entry);
        cachedBytes += entry.size;
        long limit = folder.isWitness() ? 0 : LogSizes.CACHED_BYTES;
        while (!cached.isEmpty() && (cachedBytes > limit || cached.getFirst().data == null)) {
            cachedBytes -= cached.getFirst().size;
            cached.removeFirst().data = null;
        }
    }
}
