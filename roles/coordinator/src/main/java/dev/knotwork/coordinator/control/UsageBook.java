package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.DayUsage;
import java.time.InstantSource;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Adds up what each user has used on each day. A run's figures are entered when its {@link Tally} is written, so a new
 * leader goes on from the same point in both.
 */
final class UsageBook {
    static final String TABLE = "usage";
    private static final int PAGE = 5000;

    private final UserTables tables;
    private final InstantSource clock;

    /** The rows that this leader has changed, which the ledger may not have yet. */
    private final Map<String, DayUsage> written = new HashMap<>();

    UsageBook(UserTables tables, InstantSource clock) {
        this.tables = tables;
        this.clock = clock;
    }

    /** Returns the change that records it. */
    Change add(String user, long cpuNanos, long storedBytes) {
        DayUsage more = new DayUsage(
                LocalDate.ofInstant(clock.instant(), ZoneOffset.UTC).toString(), user, cpuNanos, storedBytes);
        DayUsage sum = Optional.ofNullable(written.get(more.key()))
                .or(() -> tables.find(TABLE, more.key(), DayUsage.class))
                .map(more::plus)
                .orElse(more);
        written.put(sum.key(), sum);
        return UserTables.row(TABLE, sum.key(), sum);
    }

    List<DayUsage> after(String key) {
        return tables.after(TABLE, key, PAGE, DayUsage.class);
    }
}
