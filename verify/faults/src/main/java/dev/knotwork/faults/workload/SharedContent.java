package dev.knotwork.faults.workload;

import dev.knotwork.Knot;
import dev.knotwork.Knotwork;
import dev.knotwork.Ref;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A parent makes new {@code Ref}s and passes them straight to children, which spread over the workers and read them all.
 * So calls are held back until their content is durable, and workers read enough to serve each other.
 */
final class SharedContent {
    private static final int REFS = 4;
    private static final int READERS = 12;

    /** Long enough for other workers to take some of the readers. */
    private static final int READER_MILLIS = 100;

    private SharedContent() {}

    /** @param onCluster whether readers take time, which does not change the value */
    @Knot
    static List<Integer> share(long seed, boolean onCluster) {
        List<Ref<long[]>> tables = IntStream.range(0, REFS)
                .mapToObj(i -> Ref.of(Functions.longs(seed * REFS + i, Functions.LARGE_LONGS)))
                .toList();
        return Knotwork.map(IntStream.range(0, READERS).boxed().toList(), number -> read(tables, number, onCluster));
    }

    @Knot
    static int read(List<Ref<long[]>> tables, int number, boolean onCluster) {
        if (onCluster) {
            Functions.sleep(READER_MILLIS);
        }
        // Each reader begins at a different table.
        int sum = number;
        for (int i = 0; i < tables.size(); i++) {
            sum = 31 * sum
                    + Arrays.hashCode(tables.get((number + i) % tables.size()).get());
        }
        return sum;
    }
}
