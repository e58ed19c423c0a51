package dev.knotwork.values.form;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * An order for the tables of one value whose keys have {@link DrawnHashes}. This JVM's hash codes fix the order of the
 * buckets. Earlier releases' keys of first answers also show the order within each, so those orders are numbered.
 */
public final class BucketOrder {
    private long choice;
    private long count = 1;

    /** @param number 0 leaves the keys of a bucket as they came */
    public BucketOrder(long number) {
        choice = number;
    }

    /** How many orders the tables that it has arranged can have. */
    public long count() {
        return count;
    }

    Object[] arrange(Object[] parts, int width, int buckets) {
        SortedMap<Integer, List<Object[]>> chains = new TreeMap<>();
        for (int at = 0; at < parts.length; at += width) {
            int hash = Objects.hashCode(parts[at]);
            chains.computeIfAbsent((hash ^ (hash >>> 16)) & (buckets - 1), _ -> new ArrayList<>(1))
                    .add(Arrays.copyOfRange(parts, at, at + width));
        }
        List<Object> arranged = new ArrayList<>(parts.length);
        for (List<Object[]> chain : chains.values()) {
            for (int left = chain.size(); left > 0; left--) {
                arranged.addAll(Arrays.asList(chain.remove((int) (choice % left))));
                choice /= left;
                count = Math.min(count * left, Integer.MAX_VALUE);
            }
        }
        return arranged.toArray();
    }
}
