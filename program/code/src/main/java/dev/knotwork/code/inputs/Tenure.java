package dev.knotwork.code.inputs;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's right to change the outside. A call can have several copies, so each needs the cluster's recent word that it
 * holds the claim. A new holder first waits until the word of the last has run out.
 */
public final class Tenure {
    /** How long a word holds, from when it was asked for. */
    private static final long NANOS = 1_000_000_000;

    public enum Word {
        HOLDS,
        /** It holds the claim, but another copy may have acted since it last heard so. */
        HOLDS_AFTER_ANOTHER,
        /** What it has heard holds no longer. */
        VOID
    }

    /** Takes the cluster's answers, on any thread. */
    public interface Listener {
        void heard(long askedAt, Word word);
    }

    private long from = System.nanoTime();
    private volatile long until = from;
    private volatile boolean isUsed;
    private boolean hasChangedFile;
    private boolean isBroken;
    private CompletableFuture<Boolean> next = new CompletableFuture<>();

    public void heard(long askedAt, Word word) {
        CompletableFuture<Boolean> awaited;
        synchronized (this) {
            if (word == Word.HOLDS_AFTER_ANOTHER) {
                from = System.nanoTime() + NANOS;
                isBroken |= hasChangedFile;
            }
            if (word == Word.VOID || askedAt - from < 0) {
                until = System.nanoTime();
                return;
            }
            until = askedAt + NANOS;
            awaited = next;
            next = new CompletableFuture<>();
        }
        awaited.complete(true);
    }

    public synchronized CompletableFuture<?> renewal() {
        return next;
    }

    public boolean holds() {
        return System.nanoTime() - until < 0;
    }

    /** Whether this run of the body may have something open to which it writes. */
    public boolean isUsed() {
        return isUsed;
    }

    /** Returns once the asker's call may act. An initializer belongs to no call, and runs on every worker. */
    static void require(Asker asker, boolean changesFile) {
        RunningCall call = asker.machine().call;
        CallInputs inputs = asker.inLogger() || asker.inAnyInitializer() ? null : call.inputs();
        if (inputs != null) {
            call.awaitTenure();
            inputs.tenure.use(changesFile);
        }
    }

    private synchronized void use(boolean changesFile) {
        isUsed = true;
        hasChangedFile |= changesFile;
    }

    /** The body has ended. Returns a fault if another copy may have changed its files under it. */
    synchronized @Nullable PassingFault end() {
        boolean wasBroken = isBroken;
        isUsed = false;
        hasChangedFile = false;
        isBroken = false;
        return wasBroken
                ? new PassingFault("the loss of its claim while it was changing files", "Change them in main.")
                : null;
    }
}
