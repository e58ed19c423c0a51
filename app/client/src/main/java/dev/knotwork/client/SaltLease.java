package dev.knotwork.client;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.values.Parking;
import dev.knotwork.values.content.Recomputable;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A client's copy of the cluster's salts. It is asked for again once it is a second old, and {@code knotwork drop} waits
 * for longer than that before it returns. So a call that begins after the command has ended gets no dropped result.
 * The same wait after {@code forget} brings {@link Session#retirements} up to date.
 */
public final class SaltLease {
    static final String QUERY = "salts";

    private static final long TERM_NANOS = 1_000_000_000;

    /** The term, and the time for which a leader that has been replaced may still answer. */
    public static final Duration LAPSES_WITHIN = Duration.ofSeconds(3);

    private record Lease(CompletableFuture<Salts> answer, long askedAt) {}

    private final Supplier<String> query;
    private final Supplier<String> patientQuery;
    private final LongSupplier clock;
    private final AtomicReference<@Nullable Lease> lease = new AtomicReference<>();
    private final AtomicReference<@Nullable Lease> patientLease = new AtomicReference<>();
    private volatile @Nullable Salts latest;

    @GuardedBy("this")
    private long latestAskedAt;

    SaltLease(Session session) {
        this(session, false);
    }

    /** @param patient it waits out any outage, once a patient stream has begun */
    public SaltLease(Session session, boolean patient) {
        this(() -> ask(session, patient), () -> ask(session, true), System::nanoTime);
    }

    private static String ask(Session session, boolean patient) {
        String[] extras = session.firstHeap.get() == null ? new String[] {Recomputable.HEAP} : new String[0];
        String text = patient ? session.queryPatiently(QUERY, extras) : session.query(QUERY, extras);
        session.firstHeap.compareAndSet(null, text.lines().filter(Salts::isHeap).toList());
        return Stream.concat(
                        requireNonNull(session.firstHeap.get()).stream(),
                        text.lines().filter(line -> !Salts.isHeap(line)))
                .collect(Collectors.joining("\n"));
    }

    SaltLease(Supplier<String> query, LongSupplier clock) {
        this(query, query, clock);
    }

    private SaltLease(Supplier<String> query, Supplier<String> patientQuery, LongSupplier clock) {
        this.query = query;
        this.patientQuery = patientQuery;
        this.clock = clock;
    }

    /**
     * The same object for as long as they have not changed. Any thread may call it. All who come within one term share
     * one query, answered yet or not, since a hub turns queries down when a few hundred are waiting.
     */
    public Salts current() {
        return current(lease, query);
    }

    /** The same for a caller that waits out an outage. It shares no query with those who do not. */
    public Salts patiently() {
        return current(patientLease, patientQuery);
    }

    private Salts current(AtomicReference<@Nullable Lease> lease, Supplier<String> query) {
        long now = clock.getAsLong();
        Lease known = lease.get();
        while (known == null || now - known.askedAt >= TERM_NANOS) {
            Lease next = new Lease(new CompletableFuture<>(), now);
            if (lease.compareAndSet(known, next)) {
                var _ = next.answer.completeAsync(() -> intern(Salts.parse(query.get()), now), Runnable::run);
                known = next;
            } else {
                known = lease.get();
            }
        }
        try {
            return Parking.join(known.answer);
        } catch (CompletionException e) {
            Throwable cause = requireNonNullElse(e.getCause(), e);
            throw new KnotworkException(cause.getMessage() + " The call was not accepted.", cause);
        }
    }

    /** What a client is told if it may have used a function that has since been dropped. */
    public static String noticeOfDrop(String function) {
        return "An operator has dropped the results of " + function + ", which earlier calls of this run may have used."
                + " Later results need not agree with those.";
    }

    /** One map would mix the old results with the new. */
    @SuppressWarnings("DoNotCallSuggester")
    public static void refuseMap(String function) {
        throw new KnotworkException("An operator has dropped the results of " + function
                + " during this map, whose earlier items may have used them. Run the map again.");
    }

    /** The newest that {@link #current} has given to any thread. It never waits. */
    public Salts latest() {
        return requireNonNull(latest);
    }

    private synchronized Salts intern(Salts answer, long askedAt) {
        if (latest == null || askedAt - latestAskedAt >= 0) {
            latestAskedAt = askedAt;
            latest = answer.equals(latest) ? latest : answer;
        }
        return latest();
    }
}
