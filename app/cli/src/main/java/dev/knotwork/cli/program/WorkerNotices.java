package dev.knotwork.cli.program;

import dev.knotwork.KnotworkException;
import dev.knotwork.cli.common.Replies;
import dev.knotwork.client.Session;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** Passes on, once each, what Knotwork has told a run on the workers, such as that some calls go one at a time. */
final class WorkerNotices {
    private static final String PREFIX = "knotwork: ";

    /** A notice takes a second to come about. Each look polls the workers, so the pauses between them double. */
    private static final Duration LEAST_RUN = Duration.ofSeconds(1);

    private static final Duration FIRST_PAUSE = Duration.ofSeconds(4);

    private final Session session;
    private final Consumer<String> listener;
    private final Set<String> told = ConcurrentHashMap.newKeySet();
    private final long began = System.nanoTime();
    private volatile boolean ended;

    WorkerNotices(Session session, Consumer<String> listener) {
        this.session = session;
        this.listener = listener;
    }

    void start() {
        Thread.ofPlatform().name("knotwork-notices").daemon().start(() -> {
            try {
                for (Duration pause = FIRST_PAUSE; !ended; pause = pause.multipliedBy(2)) {
                    Thread.sleep(pause);
                    if (!ended) {
                        look();
                    }
                }
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        });
    }

    void finish() {
        ended = true;
        if (System.nanoTime() - began > LEAST_RUN.toNanos()) {
            look();
        }
    }

    private void look() {
        try {
            Replies.ask(session, String.class, "logs", session.id())
                    .lines()
                    .filter(line -> line.startsWith(PREFIX) && told.add(line))
                    .forEach(line -> listener.accept(line.substring(PREFIX.length())));
        } catch (KnotworkException _) {
            // The program has made no call yet, or the cluster is unavailable, which its calls will report.
        }
    }
}
