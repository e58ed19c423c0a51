package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Storing;
import dev.knotwork.values.raw.RawObjects;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Held by a {@code Ref} once someone has begun to store it.
 *
 * @param storing known once the content is encoded, and null if they gave up before that
 * @param seal gives the seal to check when the {@code Ref} is passed, if there is one
 */
record RefReceipt(
        ChunkStore store,
        @Nullable Thread writer,
        CompletableFuture<@Nullable Storing> storing,
        Supplier<@Nullable RefSeal> seal,
        Supplier<RefPlaces> places,
        @Nullable FetchedContent fetched) {
    private static final VarHandle RECEIPT =
            RawObjects.reflect(() -> MethodHandles.privateLookupIn(Ref.class, MethodHandles.lookup())
                    .findVarHandle(Ref.class, "receipt", Object.class));

    static @Nullable RefReceipt of(Ref<?> ref) {
        return (RefReceipt) RECEIPT.getVolatile(ref);
    }

    static void set(Ref<?> ref, @Nullable RefReceipt receipt) {
        RECEIPT.setVolatile(ref, receipt);
    }

    static boolean replace(Ref<?> ref, @Nullable RefReceipt old, @Nullable RefReceipt receipt) {
        return RECEIPT.compareAndSet(ref, old, receipt);
    }

    void check() {
        checkOwnParts();
        if (fetched != null) {
            fetched.checkInner();
        }
    }

    void checkOwnParts() {
        if (fetched != null && fetched.tied != null) {
            fetched.tied.check();
        }
        RefSeal known = seal.get();
        if (known != null) {
            known.checkInPassing();
        }
    }
}
