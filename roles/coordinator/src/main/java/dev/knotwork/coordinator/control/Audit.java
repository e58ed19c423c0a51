package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.AuditEvent;
import dev.knotwork.protocol.Caller;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * Records who cancelled, dropped, forgot or changed rights, and when. An event is written ahead of what it describes, so
 * nothing takes effect unrecorded. None is ever removed.
 */
final class Audit {
    private static final String TABLE = "audit";

    /** The ids of the operators' orders that are on record. */
    private static final String GIVEN = "given";

    private static final int PAGE = 1000;
    private static final int MAX_CHARS = 1000;

    private final UserTables tables;
    private final LedgerWriter writer;
    private final InstantSource clock;
    private final Set<String> given;
    private long last;

    Audit(UserTables tables, LedgerWriter writer, InstantSource clock) {
        this.tables = tables;
        this.writer = writer;
        this.clock = clock;
        given = new HashSet<>(tables.read(GIVEN, String.class));
        last = tables.lastKey(TABLE).map(HexFormat::fromHexDigitsToLong).orElse(0L);
    }

    void record(Caller caller, String action, String subject) {
        writer.write(List.of(event(caller, action, subject)), () -> {});
    }

    /** What puts an order on record. That is nothing if it is there already, since an order is sent until it is answered. */
    List<Change> changes(String action, Given order) {
        if (order.words().isEmpty() || !given.add(order.id())) {
            return List.of();
        }
        return List.of(event(order.caller(), action, order.words()), UserTables.row(GIVEN, order.id(), order.id()));
    }

    private Change event(Caller caller, String action, String subject) {
        String time = clock.instant().truncatedTo(ChronoUnit.MILLIS).toString();
        String shown = caller.kind().name().toLowerCase(Locale.ROOT);
        AuditEvent event = new AuditEvent(++last, time, shorten(caller.user()), shown, action, shorten(subject));
        return UserTables.row(TABLE, keyOf(last), event);
    }

    List<AuditEvent> after(long number) {
        return tables.after(TABLE, keyOf(number), PAGE, AuditEvent.class);
    }

    private static String keyOf(long number) {
        return HexFormat.of().toHexDigits(number);
    }

    private static String shorten(String text) {
        return text.substring(0, Math.min(text.length(), MAX_CHARS));
    }
}
