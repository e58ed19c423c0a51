package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Status;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Tells how long the coordinators' disks will last, from how their free space has changed of late. */
final class DiskForecast {
    private static final long SECOND = 1_000_000_000;

    /** Long enough to even out the merges of the index and the trimming of the Raft logs. */
    private static final long WINDOW_NANOS = 600 * SECOND;

    private static final long LEAST_SPAN_NANOS = 3 * SECOND;

    private record Sample(long at, long freeBytes) {}

    private final Map<String, ArrayDeque<Sample>> samples = new HashMap<>();

    void note(Status.Coordinator host, long now) {
        ArrayDeque<Sample> history = samples.computeIfAbsent(host.address(), _ -> new ArrayDeque<>());
        if (host.totalDiskBytes() > 0
                && (history.isEmpty() || now - history.getLast().at() >= SECOND / 2)) {
            // Nothing has been used up since the first sample, so only what follows tells the present rate.
            if (!history.isEmpty() && host.freeDiskBytes() >= history.getFirst().freeBytes()) {
                history.clear();
            }
            history.add(new Sample(now, host.freeDiskBytes()));
            history.removeIf(sample -> now - sample.at() > WINDOW_NANOS);
        }
    }

    /** That of the disk which will run short first, or null if none is filling. */
    Status.@Nullable DiskForecast soonest(List<Status.Coordinator> hosts) {
        return hosts.stream()
                .filter(host -> host.up() && (host.lacksDisk() || bytesPerSecond(host) > 0))
                .map(host -> new Status.DiskForecast(
                        host.name(),
                        bytesPerSecond(host),
                        host.lacksDisk() ? 0 : (host.freeDiskBytes() - host.reserveBytes()) / bytesPerSecond(host)))
                .min(Comparator.comparingLong(Status.DiskForecast::secondsLeft))
                .orElse(null);
    }

    private long bytesPerSecond(Status.Coordinator host) {
        ArrayDeque<Sample> history = samples.get(host.address());
        if (history == null || history.isEmpty()) {
            return 0;
        }
        long span = history.getLast().at() - history.getFirst().at();
        long used = history.getFirst().freeBytes() - history.getLast().freeBytes() + largestRise(history);
        return span < LEAST_SPAN_NANOS ? 0 : (long) ((double) used * SECOND / span);
    }

    /** Space that was freed once says nothing of the future, whereas that which is freed again and again does. */
    private static long largestRise(ArrayDeque<Sample> history) {
        long lowest = Long.MAX_VALUE;
        long largest = 0;
        for (Sample sample : history) {
            lowest = Math.min(lowest, sample.freeBytes());
            largest = Math.max(largest, sample.freeBytes() - lowest);
        }
        return largest;
    }
}
