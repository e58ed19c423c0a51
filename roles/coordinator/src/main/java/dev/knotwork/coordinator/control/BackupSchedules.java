package dev.knotwork.coordinator.control;

import dev.knotwork.values.content.Recomputable;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;

/** Knows the places that {@code backup --every} has kept up to date, so that an operator is told when that stops. */
final class BackupSchedules {
    static final String TABLE = "backups";

    /** Covers a restart of the command, and an election. */
    private static final long MOST_SILENCE_NANOS = TimeUnit.SECONDS.toNanos(30);

    /** @param past see {@link Outlook#mended}. A restored cluster may be a rehearsal, which nobody backs up. */
    private record Stored(String place, long past, boolean goesOn) {}

    private record Heard(long nanos, String trouble) {}

    private final Ledger ledger;
    private final Function<Change, CompletableFuture<Boolean>> write;
    private final Map<String, Heard> places = new TreeMap<>();

    BackupSchedules(Ledger ledger, Function<Change, CompletableFuture<Boolean>> write, long now) {
        this.ledger = ledger;
        this.write = write;
        if (Hold.stored(ledger) == Hold.State.NONE) {
            ledger.users.read(TABLE, Stored.class).stream()
                    .filter(stored -> stored.goesOn && stored.past == past())
                    .forEach(stored -> places.put(stored.place, new Heard(now, "")));
        }
    }

    /**
     * It completes once that is durable, with whether the place had a schedule.
     */
    CompletableFuture<Boolean> heard(BackupReport report, long now) {
        String place = report.place();
        boolean had = places.containsKey(place);
        if (report.state() == BackupReport.State.STARTING) {
            return CompletableFuture.completedFuture(had);
        }
        boolean goesOn = report.state() == BackupReport.State.RUNNING;
        places.compute(place, (_, _) -> goesOn ? new Heard(now, report.trouble()) : null);
        Stored next = new Stored(place, past(), goesOn);
        return ledger.users.find(TABLE, place, Stored.class).map(next::equals).orElse(!goesOn)
                ? CompletableFuture.completedFuture(had)
                : write.apply(UserTables.row(TABLE, place, next)).thenApply(_ -> had);
    }

    /** Each is a sentence about the control leader that lacks its subject. */
    List<String> troubles(long now) {
        return places.isEmpty()
                ? List.of()
                : places.entrySet().stream()
                        .flatMap(place -> trouble(place.getKey(), place.getValue(), now))
                        .toList();
    }

    private static Stream<String> trouble(String place, Heard last, long now) {
        if (now - last.nanos > MOST_SILENCE_NANOS) {
            return Stream.of("hears of no backups in " + place + " any more. Have `backup --every` run"
                    + " and finish one, or end that schedule with `knotwork backup --to " + place + " --every 0s`.");
        }
        return last.trouble.isEmpty()
                ? Stream.empty()
                : Stream.of("is told that the backups in " + place + " have stopped: " + last.trouble);
    }

    private long past() {
        return SaltBook.numberOf(ledger, Recomputable.MENDED);
    }
}
