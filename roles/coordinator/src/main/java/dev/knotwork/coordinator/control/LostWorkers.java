package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Collectors;

/** The workers that have gone without draining, and that have not come back under the same name. */
final class LostWorkers {
    /** A worker that moves to another hub is missing for a moment. */
    private static final long MISSING_NANOS = 1_500_000_000;

    private static final long KEPT_NANOS = 3_600_000_000_000L;
    private static final int MOST = 2000;

    private record Gone(String hub, long at) {}

    private Map<String, Status.Worker> present = Map.of();
    private final SequencedMap<String, Gone> gone = new LinkedHashMap<>();

    /** Takes the workers that are connected now. */
    void update(List<Status.Worker> workers, long now) {
        Map<String, Status.Worker> before = present;
        present = workers.stream()
                .collect(Collectors.toMap(Status.Worker::name, worker -> worker, (one, _) -> one, HashMap::new));
        before.forEach((name, worker) -> {
            // One that drains offers no slots.
            if (!present.containsKey(name) && worker.slots() > 0) {
                gone.put(name, new Gone(worker.hub(), now));
            }
        });
        gone.keySet().removeIf(present::containsKey);
        while (!gone.isEmpty() && (gone.size() > MOST || now - gone.firstEntry().getValue().at > KEPT_NANOS)) {
            gone.pollFirstEntry();
        }
    }

    List<Status.LostWorker> list(long now) {
        List<Status.LostWorker> lost = new ArrayList<>();
        gone.forEach((name, worker) -> {
            if (now - worker.at >= MISSING_NANOS) {
                lost.add(new Status.LostWorker(name, worker.hub, (now - worker.at) / 1e9));
            }
        });
        return lost;
    }
}
