package dev.knotwork.faults.load;

import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.REFUSED;
import static dev.knotwork.faults.record.Event.Type.REREAD;
import static dev.knotwork.faults.record.Event.Type.TOLD;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.History;
import dev.knotwork.faults.record.Recorder;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Functions;
import dev.knotwork.faults.workload.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Asks again for every value that a client or a parent may have received. */
public final class Reread {
    private static final Duration LONGEST_STALL = Duration.ofSeconds(90);

    /** One failure breaks a promise. Going on shows whether the other results are there. */
    private static final int MOST_FAILURES = 3;

    private Reread() {}

    /** If the cluster fails or stalls, the record says so, which the check then reports. */
    public static void all(Target target, Path dir) throws IOException {
        some(target, dir, _ -> true);
    }

    /** Only the calls that have content, which is stored apart from their results. */
    public static void large(Target target, Path dir) throws IOException {
        some(target, dir, call -> Load.LARGE.contains(call.kind()));
    }

    private static void some(Target target, Path dir, Predicate<Call> wanted) throws IOException {
        History history = History.read(dir);
        World world = World.parse(history.beginning().text());
        Set<Call> calls = new LinkedHashSet<>();
        for (List<Event> request : history.requests()) {
            Call call = Call.parse(request.getFirst().call());
            if (!call.neverHasValue() && request.stream().noneMatch(event -> event.type() == REFUSED)) {
                addWithChildren(call, calls);
            }
        }
        read(target, dir, world, calls.stream().filter(wanted).toList());
    }

    /** Only the calls that somebody had received by a time. */
    public static void receivedBefore(long time, Target target, Path dir) throws IOException {
        History history = History.read(dir).before(time);
        List<Call> calls = history.calls().stream()
                .filter(events -> events.stream().anyMatch(Event::isReceipt))
                .map(events -> Call.parse(events.getFirst().call()))
                .toList();
        read(target, dir, World.parse(history.beginning().text()), calls);
    }

    private static void read(Target target, Path dir, World world, List<Call> calls) throws IOException {
        Deque<Call> unread = new ArrayDeque<>(calls);
        Recorder recorder = new Recorder(dir);
        for (int failures = 0; !unread.isEmpty() && failures < MOST_FAILURES; failures++) {
            readUntilOneFails(target, world, unread, recorder);
        }
    }

    private static void readUntilOneFails(Target target, World world, Deque<Call> unread, Recorder recorder)
            throws IOException {
        long since = System.currentTimeMillis();
        try (Cluster cluster = target.connect(line -> recorder.note(TOLD, line))) {
            Thread watchdog = Thread.ofVirtual().start(() -> cancelIfStalled(cluster));
            try {
                cluster.map(List.copyOf(unread), call -> Functions.outcome(world, call), (call, outcome) -> {
                    recorder.add(REREAD, since, "", call.name(), outcome);
                    unread.remove(call);
                });
            } catch (KnotworkException | UncheckedIOException e) {
                recorder.note(FAILED, unread.poll() + ": " + e);
            } finally {
                watchdog.interrupt();
            }
        }
    }

    /** The parents' own files may be on other machines, so what they received is worked out. */
    private static void addWithChildren(Call call, Set<Call> calls) {
        if (calls.add(call)) {
            call.children().forEach(child -> addWithChildren(child, calls));
        }
    }

    private static void cancelIfStalled(Cluster cluster) {
        try {
            long before;
            do {
                before = cluster.answered();
                Thread.sleep(LONGEST_STALL);
            } while (cluster.answered() > before);
            cluster.cancel();
        } catch (InterruptedException done) {
            Thread.currentThread().interrupt();
        }
    }
}
