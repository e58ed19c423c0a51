package dev.knotwork.code.inputs;

import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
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
    private volatile boolean wasEverUsed;
    private boolean hasChangedFile;
    private boolean isBroken;
    private boolean followsAnother;
    private AtomicReference<BooleanSupplier> lent = new AtomicReference<>();
    private final Queue<ProcessHandle> processes = new ConcurrentLinkedQueue<>();
    private CompletableFuture<Boolean> next = new CompletableFuture<>();

    public void heard(long askedAt, Word word) {
        CompletableFuture<Boolean> awaited;
        synchronized (this) {
            if (word == Word.HOLDS_AFTER_ANOTHER) {
                from = System.nanoTime() + NANOS;
                isBroken |= hasChangedFile;
                followsAnother = true;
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

    /** Whether any run of the body may have changed the outside. */
    public boolean wasEverUsed() {
        return wasEverUsed;
    }

    /** An initializer has none, since it belongs to no call and runs on every worker. A logger needs none. */
    static @Nullable Tenure of(Asker asker) {
        CallInputs inputs = asker.isExempt() || asker.inAnyInitializer()
                ? null
                : asker.machine().call.inputs();
        return inputs == null ? null : inputs.tenure;
    }

    /** Returns once the asker's call may act. */
    static void require(Asker asker, boolean changesFile) {
        Tenure tenure = of(asker);
        if (tenure != null) {
            asker.machine().call.awaitTenure();
            tenure.use(changesFile);
        }
    }

    synchronized boolean followsAnother() {
        return followsAnother;
    }

    /** Returns what tells another thread whether it may write for this run of the body, also once that has ended. */
    synchronized BooleanSupplier lend(BooleanSupplier wait) {
        AtomicReference<BooleanSupplier> ofThisRun = lent;
        ofThisRun.set(wait);
        return () -> Objects.requireNonNull(ofThisRun.get()).getAsBoolean();
    }

    static void started(Asker asker, Process process) {
        Tenure tenure = of(asker);
        if (tenure != null) {
            tenure.processes.removeIf(each -> !each.isAlive());
            tenure.processes.add(process.toHandle());
        }
    }

    /** The body has ended. If it was stopped, then its processes end too, and its threads write no more to its files. */
    public void release(boolean wasStopped) {
        synchronized (this) {
            lent.set(() -> !wasStopped);
            lent = new AtomicReference<>();
        }
        for (ProcessHandle process; (process = processes.poll()) != null; ) {
            if (wasStopped) {
                List<ProcessHandle> descendants = process.descendants().toList();
                process.destroyForcibly();
                descendants.forEach(ProcessHandle::destroyForcibly);
            }
        }
    }

    private synchronized void use(boolean changesFile) {
        isUsed = true;
        wasEverUsed = true;
        hasChangedFile |= changesFile;
    }

    /** The body has ended. Returns a fault if another copy may have changed its files under it. */
    synchronized @Nullable PassingFault end() {
        boolean wasBroken = isBroken;
        isUsed = false;
        hasChangedFile = false;
        isBroken = false;
        return wasBroken ? PassingFault.ofCluster("the loss of its claim while it was changing files") : null;
    }
}
