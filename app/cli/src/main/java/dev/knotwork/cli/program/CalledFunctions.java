package dev.knotwork.cli.program;

import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Which functions the threads of {@code main} have called, and in which period each was last called. Drafts do not count. */
final class CalledFunctions {
    private final AtomicLong period = new AtomicLong();
    private final Map<Routine, Long> latest = new ConcurrentHashMap<>();

    void add(Routine function) {
        long now = period.get();
        Step step = function.step();
        if ((step == Step.ONLY || step == Step.ENTRY) && latest.getOrDefault(function, -1L) < now) {
            latest.merge(function, now, Math::max);
        }
    }

    long newPeriod() {
        return period.incrementAndGet();
    }

    Stream<Routine> since(long first) {
        return latest.entrySet().stream()
                .filter(each -> each.getValue() >= first)
                .map(Map.Entry::getKey);
    }
}
