package dev.knotwork.cli.local;

import dev.knotwork.KnotworkException;
import dev.knotwork.coordinator.ShardCount;
import dev.knotwork.protocol.Stripes;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * The options that size a cluster on this machine, for commands to mix in. What is left out stays as an existing
 * cluster has it, or else follows from the machine's cores and memory.
 */
public final class ClusterShape {
    public static final int MAX_SLOTS = 1024;
    public static final int MAX_SHARDS = ShardCount.MOST;

    private static final Pattern HEAP = Pattern.compile("(\\d{1,6})([mg])");

    @Option(names = "--coordinators", paramLabel = "N", description = "Coordinators to start. Default: 5.")
    @Nullable
    Integer coordinators;

    @Option(
            names = "--stripes",
            paramLabel = "N",
            description = "Processes that each coordinator spans. An existing cluster can gain some. Default: 1.")
    @Nullable
    Integer stripes;

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Shards in each stripe of a new cluster. Default: in all, one for every 12 cores, up to 5.")
    @Nullable
    Integer shards;

    @Option(names = "--hubs", paramLabel = "N", description = "Hubs beside those in the coordinators. Default: 0.")
    @Nullable
    Integer hubs;

    @Option(
            names = "--workers",
            paramLabel = "N",
            description = "Workers to start. Default: enough for a slot on each core, and at least 2.")
    @Nullable
    Integer workers;

    @Option(
            names = "--slots",
            paramLabel = "K",
            description = "Calls that each worker runs at once. Default: its share of the cores, up to 8.")
    @Nullable
    Integer slots;

    @Option(
            names = "--worker-heap",
            paramLabel = "SIZE",
            description = "Each worker's heap, such as 256m or 4g. Default: its share of the memory.")
    @Nullable
    String workerHeap;

    @Option(
            names = "--base-port",
            paramLabel = "P",
            description = "The first port. Each coordinator and hub takes the next two. Default: free ones.")
    @Nullable
    Integer basePort;

    /** The shape that these options give, such as {@code of("--workers", "8")}. */
    public static ClusterShape of(String... options) {
        return CommandLine.populateCommand(new ClusterShape(), options);
    }

    void check() {
        requireRange("--coordinators", coordinators, 1, 9);
        requireRange("--stripes", stripes, 1, Stripes.MAX_COUNT);
        requireRange("--shards", shards, 1, MAX_SHARDS);
        requireRange("--hubs", hubs, 0, 100);
        requireRange("--workers", workers, 0, 1000);
        requireRange("--slots", slots, 1, MAX_SLOTS);
        requireRange("--base-port", basePort, 1, 65_535);
        requireRange("--worker-heap, in megabytes,", workerHeapMegabytes(), 64, 1 << 20);
    }

    @Nullable
    Integer workerHeapMegabytes() {
        if (workerHeap == null) {
            return null;
        }
        Matcher size = HEAP.matcher(workerHeap.toLowerCase(Locale.ROOT));
        if (!size.matches()) {
            throw new KnotworkException("'" + workerHeap + "' is not a heap size. Write one such as 256m or 4g.");
        }
        return Integer.parseInt(size.group(1)) * (size.group(2).equals("g") ? 1024 : 1);
    }

    public static void requireRange(String option, @Nullable Integer value, int least, int most) {
        if (value != null && (value < least || value > most)) {
            throw new KnotworkException(option + " must be from " + least + " to " + most + ", not " + value + ".");
        }
    }
}
