package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The workers that have gone without draining, and that have not come back under the same name. The ledger keeps them, and
 * those that are present, so that a new leader also misses a worker that went with the old one.
 */
final class LostWorkers {
    /** A worker that moves to another hub is missing for a moment. */
    private static final long MISSING_NANOS = 1_500_000_000;

    private static final long KEPT_NANOS = 3_600_000_000_000L;
    private static final int MOST = 2000;
    private static final int MOST_RECORDED_PRESENT = 4000;

    /** The least time between two records. */
    private static final long GAP_NANOS = 250_000_000;

    /** Ages are recorded, and not times of day, since the next leader's clock may differ. So they need renewing. */
    private static final long RENEW_NANOS = 5_000_000_000L;

    record Worker(String name, String hub, long incarnation) {}

    record Lost(Worker worker, long nanosAgo) {}

    /** What the ledger keeps, as {@link Json}. Earlier releases kept no JDKs. */
    record Stored(
            List<Worker> present, List<Lost> lost, @Nullable List<String> jdks) {}

    private record Gone(Worker worker, long at) {}

    final RecentJdks jdks = new RecentJdks();

    private final SequencedMap<String, Gone> gone = new LinkedHashMap<>();
    private final SequencedSet<Long> drained = new LinkedHashSet<>();
    private final long since;
    private Map<String, Worker> present = Map.of();

    /** Those that the last leader had. They are not missed if the whole cluster has been restarted since. */
    private final List<Worker> inherited = new ArrayList<>();

    private boolean survived;
    private boolean changed;
    private long recordedAt;

    LostWorkers(Optional<Change.Workers> last, long now) {
        since = now;
        recordedAt = now - GAP_NANOS;
        last.map(change -> Json.read(change.json(), Stored.class)).ifPresent(stored -> {
            inherited.addAll(stored.present);
            jdks.inherit(stored.jdks == null ? List.of() : stored.jdks, now);
            stored.lost.forEach(lost -> gone.put(lost.worker.name, new Gone(lost.worker, now - lost.nanosAgo)));
            changed = !inherited.isEmpty();
        });
    }

    /** Some hub has outlasted the last leader. */
    void survived() {
        survived = true;
    }

    /** This worker has been told to stop. */
    void draining(long incarnation) {
        if (drained.add(incarnation) && drained.size() > MOST) {
            drained.removeFirst();
        }
    }

    /** Takes the workers that are connected now, and their JDKs. */
    void update(List<Worker> workers, Set<String> theirJdks, long now) {
        changed |= jdks.update(theirJdks, now);
        Map<String, Worker> before = present;
        present = new LinkedHashMap<>();
        workers.forEach(worker -> present.put(worker.name, worker));
        changed |= !present.equals(before);
        survived = survived || inherited.stream().anyMatch(this::isPresent);
        if (survived && !inherited.isEmpty()) {
            inherited.forEach(worker -> gone.put(worker.name, new Gone(worker, since)));
            inherited.clear();
            changed = true;
        }
        inherited.removeIf(worker -> present.containsKey(worker.name));
        before.forEach((name, worker) -> {
            if (!present.containsKey(name)) {
                gone.put(name, new Gone(worker, now));
            }
        });
        changed |= gone.values()
                .removeIf(it -> present.containsKey(it.worker.name)
                        || drained.contains(it.worker.incarnation)
                        || now - it.at > KEPT_NANOS);
        while (gone.size() > MOST) {
            gone.pollFirstEntry();
        }
    }

    private boolean isPresent(Worker worker) {
        Worker namesake = present.get(worker.name);
        return namesake != null && namesake.incarnation == worker.incarnation;
    }

    /** What to write for the next leader, if anything is due. */
    Optional<Change.Workers> record(long now) {
        if (now - recordedAt < (changed ? GAP_NANOS : gone.isEmpty() ? Long.MAX_VALUE : RENEW_NANOS)) {
            return Optional.empty();
        }
        changed = false;
        recordedAt = now;
        Change.Workers change = new Change.Workers(Json.write(new Stored(
                present.values().stream().limit(MOST_RECORDED_PRESENT).toList(),
                gone.values().stream()
                        .map(it -> new Lost(it.worker, now - it.at))
                        .toList(),
                jdks.list())));
        return Optional.of(change).filter(_ -> change.size() <= Change.MAX_BYTES);
    }

    List<Status.LostWorker> list(long now) {
        return gone.values().stream()
                .filter(it -> now - it.at >= MISSING_NANOS)
                .map(it -> new Status.LostWorker(it.worker.name, it.worker.hub, (now - it.at) / 1e9))
                .toList();
    }
}
