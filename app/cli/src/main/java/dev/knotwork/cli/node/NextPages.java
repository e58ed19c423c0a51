package dev.knotwork.cli.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Foresees which parts of the heap the parallel collector will write to, up to the end of its next collection. */
final class NextPages {
    private static final Pattern SPACE = Pattern.compile(
            "(\\w+) +space .*\\[0x(\\p{XDigit}{1,16}), ?0x(\\p{XDigit}{1,16}), ?0x(\\p{XDigit}{1,16})\\)");

    private static final long LEAST_BYTES = 256 << 20;

    /** Addresses. */
    record Range(long from, long to) {}

    private record Space(long bottom, long top, long end) {
        Range next(long bytes) {
            return new Range(top, Math.min(end, top + bytes));
        }
    }

    private long oldTop = Long.MAX_VALUE;

    /**
     * The ranges, in the order of their worth. There are none for another collector.
     *
     * @param layout what {@code GC.heap_info} prints after a collection
     */
    List<Range> after(String layout) {
        Map<String, Space> spaces = new HashMap<>();
        SPACE.matcher(layout)
                .results()
                .forEach(line -> spaces.put(
                        line.group(1),
                        new Space(address(line.group(2)), address(line.group(3)), address(line.group(4)))));
        Space old = spaces.get("object");
        Space eden = spaces.get("eden");
        Space from = spaces.get("from");
        Space to = spaces.get("to");
        if (old == null || eden == null || from == null || to == null) {
            return List.of();
        }
        // As much again may survive, and may be copied to either place. Twice that allows for growth.
        long copied = Math.max(LEAST_BYTES, 2 * (from.top - from.bottom + Math.max(0, old.top - oldTop)));
        oldTop = old.top;
        return List.of(old.next(copied), to.next(copied), new Range(eden.top, eden.end));
    }

    private static long address(String digits) {
        return Long.parseUnsignedLong(digits, 16);
    }
}
