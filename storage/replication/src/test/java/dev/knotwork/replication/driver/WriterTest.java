package dev.knotwork.replication.driver;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.replication.folder.LogFiles;
import dev.knotwork.replication.folder.MemberFolder;
import dev.knotwork.replication.folder.OutsideMark;
import dev.knotwork.replication.raft.Entry;
import java.io.IOException;
import java.nio.file.Files;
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

    @TempDir
    Path root;

    /** The syncs that have begun, by the name of their thread. */
    private final Map<String, BlockingQueue<CompletableFuture<Void>>> begun = new HashMap<>();

    private final List<CompletableFuture<Void>> all = new CopyOnWriteArrayList<>();
    private final BlockingQueue<Object> reports = new LinkedBlockingQueue<>();
    private volatile boolean held = true;
    private LogFiles log;
    private MemberWriter writer;
    private Thread writing;

    @BeforeEach
    void start() throws Exception {
        List.of(LOG, MARK).forEach(name -> begun.put(name, new LinkedBlockingQueue<>()));
        MemberFolder folder = new MemberFolder(root.resolve("g"), 3, true, new OutsideMark(root.resolve("marks"), "g"));
        log = folder.load(1 << 20, _ -> sync()).log();
        writer = new MemberWriter(folder, log);
        writing = Thread.ofPlatform().name(LOG).start(() -> {
            try {
                writer.run(reports::add);
            } catch (IOException | InterruptedException e) {
                reports.add(e);
            }
        });
        append(1);
        next(LOG).complete(null);
        next(MARK).complete(null);
        assertThat(reports.poll(30, SECONDS)).isEqualTo(1);
    }

    @AfterEach
    void stop() throws Exception {
        held = false;
        all.forEach(sync -> sync.complete(null));
        writer.close();
        writing.join();
        log.close();
    }

    @Test
    void aWriteWaitsForItsLogAndThenOneMarkWhileTheNextIsSynced() throws Exception {
        append(2);
        CompletableFuture<Void> entry = next(LOG);
        assertNothingIn(begun.get(MARK));
        entry.complete(null);
        append(3);
        CompletableFuture<Void> mark = next(MARK);
        next(LOG).complete(null);

        assertNothingIn(reports);
        mark.complete(null);
        assertThat(reports.poll(30, SECONDS)).isEqualTo(1);

        assertNothingIn(reports);
        next(MARK).complete(null);
        assertThat(reports.poll(30, SECONDS)).isEqualTo(1);
    }

    @Test
    void aCutOfTheLogWaitsForTheMarksUnderWay() throws Exception {
        append(2);
        next(LOG).complete(null);
        CompletableFuture<Void> mark = next(MARK);
        append(2);
        assertNothingIn(begun.get(LOG));
        mark.complete(null);
        assertThat((Object) next(LOG)).isNotNull();
    }

    @Test
    void noWriteIsReportedAfterAMarkHasFailed() throws Exception {
        append(2);
        next(LOG).complete(null);
        CompletableFuture<Void> mark = next(MARK);
        append(3);
        next(LOG).complete(null);
        held = false;
        Files.delete(root.resolve("g/synced"));
        mark.complete(null);

        assertThat(reports.poll(30, SECONDS)).isInstanceOf(IOException.class);
        assertNothingIn(reports);
    }

    private void append(long index) {
        writer.append(List.of(new Entry(1, index, new byte[] {1})));
    }

    private void sync() {
        CompletableFuture<Void> done = new CompletableFuture<>();
        all.add(done);
        begun.get(Thread.currentThread().getName()).add(done);
        if (held) {
            done.join();
        }
    }

    private CompletableFuture<Void> next(String thread) throws InterruptedException {
        CompletableFuture<Void> sync = begun.get(thread).poll(30, SECONDS);
        assertThat((Object) sync).as("a sync by %s", thread).isNotNull();
        return sync;
    }

    private static void assertNothingIn(BlockingQueue<?> queue) throws InterruptedException {
        assertThat((Object) queue.poll(100, MILLISECONDS)).isNull();
    }
}
