package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.Salts;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A client's copy of the cluster's salts. It is asked for again once it is a second old, and {@code knotwork drop} waits
 * for longer than that before it returns. So a call that begins after the command has ended gets no dropped result.
 */
public final class SaltLease {
    static final String QUERY = "salts";

    private static final long TERM_NANOS = 1_000_000_000;

    /** The term, and the time for which a leader that has been replaced may still answer. */
    public static final Duration LAPSES_WITHIN = Duration.ofSeconds(3);

    private record Lease(Salts salts, long askedAt) {}

    private final Session session;
    private volatile @Nullable Lease lease;

    public SaltLease(Session session) {
        this.session = session;
    }

    /** The same object for as long as they have not changed. Any thread may call it. */
    public Salts current() {
        Lease known = lease;
        long now = System.nanoTime();
        if (known != null && now - known.askedAt < TERM_NANOS) {
            return known.salts;
        }
        Salts answer;
        try {
            answer = Salts.parse(session.query(QUERY));
        } catch (KnotworkException e) {
            throw new KnotworkException(e.getMessage() + " The call was not accepted.", e);
        }
        Salts salts = known != null && known.salts.equals(answer) ? known.salts : answer;
        lease = new Lease(salts, now);
        return salts;
    }
}
