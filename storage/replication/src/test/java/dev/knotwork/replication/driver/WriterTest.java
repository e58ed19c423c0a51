package dev.knotwork.replication.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.folder.OutsideMark;
import dev.knotwork.replication.raft.Entry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The order of a member's syncs, on a disk that finishes each only when the test says so. */
class WriterTest {
    private static final String LOG = "write";
    private static final String MARK = "mark-write";
    private static final String OUTSIDE = "outside-write";

    @TempDir
    Path root;

    /** The syncs that have begun, by the name of their thread. Each is completed with whether it succeeds. */
    private final Map<String, BlockingQueue<CompletableFuture<Boolean>>> begun = new HashMap<>();

    private final List<CompletableFuture<Boolean>> all = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Object> reports = new LinkedBlockingQueue<>();
    private volatile boolean held = true;
    private LogFiles log;
    private Writer writer;
    private Thread writing;

    @BeforeEach
    void start() throws Exception {
        List.of(LOG, MARK, OUTSIDE).forEach(name -> begun.put(name, new LinkedBlockingQueue<>()));
        MemberFolder folder = new MemberFolder(root.resolve("g"), 3, true, new OutsideMark(root.resolve("marks"), "g"));
        log = folder.load(1 << 20, _ -> sync()).log();
        writer = new Writer(folder, log);
        writing = Thread.ofPlatform().name(LOG).start(() -> {
            try {
                writer.run(reports::add);
            } catch (IOException | InterruptedException e) {
                reports.add(e);
            }
        });
        // After a write of the member file, the marks go in turn.
        append(1);
        next(LOG).complete(true);
        next(MARK).complete(true);
        next(MARK).complete(true);
        assertThat(reports.poll(30, SECONDS)).isEqualTo(1);
    }

    @AfterEach
    void stop() throws Exception {
        held = false;
        all.forEach(sync -> sync.complete(true));
        writer.close();
        writing.join();
        log.close();
    }

    @Test
    void bothMarksAndTheNextEntryAreSyncedTogetherAndAWriteWaitsForBothMarks() throws Exception {
        append(2);
        CompletableFuture<Boolean> entry = next(LOG);
        assertNothingIn(begun.get(MARK));
        assertThat(begun.get(OUTSIDE)).isEmpty();
        entry.complete(true);
        append(3);
        CompletableFuture<Boolean> outside = next(OUTSIDE);
        CompletableFuture<Boolean> mark = next(MARK);
        next(LOG).complete(true);

        mark.complete(true);
        assertNothingIn(reports);
        outside.complete(true);
        assertThat(reports.poll(30, SECONDS)).isEqualTo(1);

        next(OUTSIDE).complete(true);
        assertNothingIn(reports);
        next(MARK).complete(true);
        assertThat(reports.poll(30, SECONDS)).isEqualTo(1);
    }

    @Test
    void aCutOfTheLogWaitsForTheMarksUnderWay() throws Exception {
        append(2);
        next(LOG).complete(true);
        CompletableFuture<Boolean> mark = next(MARK);
        next(OUTSIDE).complete(true);
        append(2);
        assertNothingIn(begun.get(LOG));
        mark.complete(true);
        assertThat((Object) next(LOG)).isNotNull();
    }

    @Test
    void noWriteIsReportedAfterAMarkHasFailed() throws Exception {
        append(2);
        next(LOG).complete(true);
        CompletableFuture<Boolean> mark = next(MARK);
        next(OUTSIDE).complete(true);
        append(3);
        next(LOG).complete(true);
        held = false;
        mark.complete(false);

        assertThat(reports.poll(30, SECONDS)).isInstanceOf(IOException.class);
        assertNothingIn(reports);
    }

    private void append(long index) {
        writer.append(List.of(new Entry(1, index, new byte[] {1})));
    }

    private void sync() throws IOException {
        CompletableFuture<Boolean> succeeds = new CompletableFuture<>();
        all.add(succeeds);
        begun.get(Thread.currentThread().getName()).add(succeeds);
        if (held && !succeeds.join()) {
            throw new IOException("Input/output error");
        }
    }

    private CompletableFuture<Boolean> next(String thread) throws InterruptedException {
        CompletableFuture<Boolean> sync = begun.get(thread).poll(30, SECONDS);
        assertThat((Object) sync).as("a sync by %s", thread).isNotNull();
        return sync;
    }

    private static void assertNothingIn(BlockingQueue<?> queue) throws InterruptedException {
        assertThat((Object) queue.poll(100, MILLISECONDS)).isNull();
    }
}
