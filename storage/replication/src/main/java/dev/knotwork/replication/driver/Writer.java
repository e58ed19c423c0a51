package dev.knotwork.replication.driver;

import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.raft.Entry;
import dev.knotwork.replication.raft.HardState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Does one member's writes in order, on its own thread. All that arrive during one sync share the next. */
final class Writer {
    private static final Write END = new Write(null, List.of());

    private final MemberFolder folder;
    private final LogFiles log;
    private final BlockingQueue<Write> queue = new LinkedBlockingQueue<>();

    private record Write(@Nullable HardState state, List<Entry> entries) {}

    Writer(MemberFolder folder, LogFiles log) {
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

    /** @param onSynced takes how many more writes are on the disk */
    void run(IntConsumer onSynced) throws IOException, InterruptedException {
        List<Write> batch = new ArrayList<>();
        while (true) {
            batch.add(queue.take());
            queue.drainTo(batch);
            if (batch.getLast() == END) {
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
                    log.write(write.entries);
                }
            }
            log.sync();
            if (folder.isWitness()) {
                // A witness may wait long to apply these, and has no use for their data until it leads.
                batch.forEach(write -> write.entries.forEach(entry -> entry.data = null));
            }
            onSynced.accept(batch.size());
            batch.clear();
        }
    }
}
