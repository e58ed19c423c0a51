package dev.knotwork.coordinator.control;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;

/** A text that changes whenever a {@link Ledger} takes an order, or an order's effect. No two ledgers give the same. */
final class OrderMark {
    private static final Set<String> NO_ORDERS = Set.of(UsageBook.TABLE, RunHistory.TABLE, BackupSchedules.TABLE);

    private final AtomicLong count = new AtomicLong();

    @GuardedBy("this")
    private String ledger = "";

    void note(Change change) {
        boolean isOrder = switch (change) {
            case Change.Row row -> !NO_ORDERS.contains(row.table());
            case Change.Header header -> header.cancelled();
            case Change.Salt _, Change.Retention _, Change.Cancelled _, Change.Submitted _ -> true;
            default -> false;
        };
        if (isOrder) {
            count.incrementAndGet();
        }
    }

    synchronized String text() {
        if (ledger.isEmpty()) {
            ledger = UUID.randomUUID().toString();
        }
        return ledger + " " + count.get();
    }
}
