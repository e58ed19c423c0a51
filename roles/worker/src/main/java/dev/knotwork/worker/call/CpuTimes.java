package dev.knotwork.worker.call;

import com.sun.management.OperatingSystemMXBean;
import dev.knotwork.worker.core.Attempt;
import dev.knotwork.worker.core.ChildAttempt;
import dev.knotwork.worker.slot.Strand;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** Samples the CPU time of the calls beneath a {@code contain}, for {@link LongCalls}. A call that is starved or paused uses none. */
final class CpuTimes {
    /** A call that has computed for less than one part in so many of its time is waiting, and not merely starved. */
    private static final int WAITING_SHARE = 50;

    /** Frames that show Knotwork at work on a call's thread, as when it loads a class or analyses a function. */
    private static final String OWN_WORK = "dev\\.knotwork\\.(code\\.(?!hooks\\.)|values\\.|worker\\.).*";

    /** Stands for the whole process among the clocks. */
    private static final long PROCESS = -1;

    private Map<Long, Long> before = new HashMap<>();
    private Map<Long, Long> readings = new HashMap<>();
    private final Map<Attempt, Long> elapsed = new HashMap<>();

    void beginLook() {
        if (!before.isEmpty() || !readings.isEmpty()) {
            before = readings;
            readings = new HashMap<>();
        }
        elapsed.keySet().removeIf(Attempt::isUnwanted);
    }

    /**
     * How much of some time since the last look a strand has spent computing.
     *
     * @param isHelped it has waited for threads of its own, which are on no slot
     */
    long usedIn(Strand strand, long nanos, boolean isHelped) {
        if (!strand.hasBegun()) {
            return 0;
        }

        long clock = isHelped ? PROCESS : strand.carrier().threadId();
        long now = readings.computeIfAbsent(clock, CpuTimes::read);
        long used = Math.min(nanos, now - before.getOrDefault(clock, now));
        // Reading a stack can hold up this thread, which only a child process can afford. Its verdict is the one that
        // counts.
        if (!isHelped && strand.frame instanceof ChildAttempt && isInOwnWork(strand)) {
            return 0;
        }
        elapsed.merge(strand.frame, nanos, Long::sum);
        return used;
    }

    /** Whether an attempt has been on slots for so long, and has hardly computed. */
    boolean hasWaitedFor(Duration time, Attempt frame, long cpuNanos) {
        long nanos = elapsed.getOrDefault(frame, 0L);
        return nanos / 1_000_000 >= time.toMillis() && cpuNanos < nanos / WAITING_SHARE;
    }

    private static long read(long clock) {
        return clock == PROCESS
                ? ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                        .getProcessCpuTime()
                : ManagementFactory.getThreadMXBean().getThreadCpuTime(clock);
    }

    /** The innermost frame outside the JDK decides. */
    private static boolean isInOwnWork(Strand strand) {
        return Stream.of(strand.ownThread().getStackTrace())
                .filter(frame -> frame.getModuleName() == null)
                .findFirst()
                .filter(frame -> frame.getClassName().matches(OWN_WORK))
                .isPresent();
    }
}
