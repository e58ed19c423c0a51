package dev.knotwork.cli.past;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.cli.common.ClusterOptions;
import dev.knotwork.cli.common.OnInterrupt;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.cli.text.Units;
import dev.knotwork.client.Session;
import dev.knotwork.driver.PastProgram;
import dev.knotwork.net.Credentials;
import dev.knotwork.protocol.RunRecord;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** One command's way to a cluster's past runs. While it is open, what their programs print goes to standard error. */
final class Archive implements AutoCloseable {
    private static final long CACHED_BYTES = 64 << 20;

    private final PrintStream standardOut = System.out;

    /** JSON is UTF-8, whatever the locale. */
    final PrintWriter out = new PrintWriter(standardOut, true, StandardCharsets.UTF_8);

    private final Session session;
    private final OnInterrupt cancelling;
    private final ChunkStore chunks;

    Archive(ClusterOptions cluster, String name) {
        session = Session.connect(cluster.required(), Credentials.find(), name, Session.STANDARD_ERROR);
        session.outlastProgram();
        cancelling = OnInterrupt.cancelling(session.id(), session::cancel);
        chunks = new Cached(session.chunks());
        System.setOut(System.err);
    }

    RecordedRun run(String id) {
        return new RecordedRun(
                id,
                Replies.ask(session, RunRecord.class, RunRecord.READ, id),
                session.chunks(),
                bundle -> new PastProgram(bundle, session, chunks));
    }

    /** How many bodies of each function the cluster has had to run for this command. */
    Map<String, Long> computedAgain() {
        Map<String, Long> counts = new LinkedHashMap<>();
        if (session.answered() > 0) {
            for (RunSummary.Totals function :
                    Replies.summary(session, session.id()).functions()) {
                if (function.executions() > 0) {
                    counts.put(function.name(), function.executions());
                }
            }
        }
        return counts;
    }

    String sayWhatWasComputed() {
        Map<String, Long> counts = computedAgain();
        return counts.isEmpty()
                ? "Nothing had to be computed again."
                : counts.entrySet().stream()
                        .map(each -> Units.count(each.getValue()) + " of " + each.getKey())
                        .collect(Collectors.joining(
                                ", ", "Some calls had no saved result, and were computed again: ", "."));
    }

    int succeed() {
        return session.endWith(0);
    }

    @Override
    public void close() {
        System.setOut(standardOut);
        cancelling.close();
        session.close();
    }

    /** Many calls' arguments name the same few chunks. */
    private static final class Cached implements ChunkStore {
        private final ChunkStore store;
        private final AsyncLoadingCache<Key, byte[]> read;

        Cached(ChunkStore store) {
            this.store = store;
            read = Caffeine.newBuilder()
                    .maximumWeight(CACHED_BYTES)
                    .weigher((Key _, byte[] chunk) -> chunk.length)
                    .executor(Runnable::run)
                    .buildAsync((key, _) -> store.read(key));
        }

        @Override
        public CompletableFuture<byte[]> read(Key key) {
            return read.get(key);
        }

        @Override
        public CompletableFuture<Boolean> has(Key key) {
            return store.has(key);
        }

        @Override
        public CompletableFuture<?> write(Key key, byte[] chunk) {
            return store.write(key, chunk);
        }
    }
}
