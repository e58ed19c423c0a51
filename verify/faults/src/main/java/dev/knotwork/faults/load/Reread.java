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
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Asks again for every value that a client or a parent may have received. */
public final class Reread {
    private static final Duration LONGEST_STALL = Duration.ofSeconds(90);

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
        Recorder recorder = new Recorder(dir);
        long since = System.currentTimeMillis();
        try (Cluster cluster = target.connect(line -> recorder.note(TOLD, line))) {
            Thread watchdog = Thread.ofVirtual().start(() -> cancelIfStalled(cluster));
            try {
                cluster.map(
                        calls.stream().filter(wanted).toList(),
                        call -> Functions.outcome(world, call),
                        (call, outcome) -> recorder.add(REREAD, since, "", call.name(), outcome));
            } catch (KnotworkException | UncheckedIOException e) {
                recorder.note(FAILED, e.toString());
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
