package dev.knotwork.net;

import java.io.File;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The CPU time of the processes that this one has started, and of theirs. {@link ProcessHandle#descendants} reads every
 * process of the machine each time, which a crowded one cannot afford, so this reads each stranger once.
 */
final class Descendants {
    private static final long TICK_NANOS = 10_000_000;

    /** Places in a {@code stat} file, after the command's name. */
    private static final int PARENT = 2;

    private static final int OWN_TIMES = 12;
    private static final int ENDED_CHILDRENS_TIMES = 14;
    private static final int END_OF_TIMES = 16;

    private final String self = Long.toString(ProcessHandle.current().pid());
    private final Map<String, Boolean> descends = new HashMap<>();
    private long ticks;

    /** The time since the last call. */
    long takeNanos() {
        Set<String> all = Stream.of(Objects.requireNonNullElse(new File("/proc").list(), new String[0]))
                .filter(name -> Character.isDigit(name.charAt(0)))
                .collect(Collectors.toSet());
        descends.keySet().retainAll(all);
        long before = ticks;
        ticks = ticksOf(self, ENDED_CHILDRENS_TIMES)
                + all.stream()
                        .filter(this::descends)
                        .mapToLong(pid -> ticksOf(pid, OWN_TIMES))
                        .sum();
        return Math.max(0, ticks - before) * TICK_NANOS;
    }

    private boolean descends(String pid) {
        if (descends.putIfAbsent(pid, false) == null) {
            String[] fields = RunQueues.statOf(pid);
            descends.put(pid, fields.length > PARENT && (fields[PARENT].equals(self) || descends(fields[PARENT])));
        }
        return descends.getOrDefault(pid, false);
    }

    private static long ticksOf(String pid, int from) {
        return Stream.of(RunQueues.statOf(pid))
                .limit(END_OF_TIMES)
                .skip(from)
                .mapToLong(Long::parseLong)
                .sum();
    }
}
