package dev.knotwork.client;

import dev.knotwork.KnotworkException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets one thread at a time upload a program. If an outage fails it, those who have waited behind it fail too, where
 * each would otherwise wait out the outage in its turn.
 */
public final class Publishing {
    private final LongSupplier uploadsGivenUp;
    private volatile @Nullable KnotworkException outage;

    public Publishing(Session session) {
        this(session::uploadsGivenUp);
    }

    Publishing(LongSupplier uploadsGivenUp) {
        this.uploadsGivenUp = uploadsGivenUp;
    }

    @SuppressWarnings("ReferenceEquality")
    public <T> T inTurn(Supplier<T> upload) {
        KnotworkException earlier = outage;
        synchronized (this) {
            KnotworkException latest = outage;
            if (latest != null && latest != earlier) {
                throw new KnotworkException(String.valueOf(latest.getMessage()));
            }
            long before = uploadsGivenUp.getAsLong();
            try {
                return upload.get();
            } catch (KnotworkException e) {
                if (uploadsGivenUp.getAsLong() != before) {
                    outage = e;
                }
                throw e;
            }
        }
    }
}
