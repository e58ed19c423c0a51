package dev.knotwork.values.form;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.content.Seal;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Notices a change in one copy of a {@code Ref}'s content, by hashing it again. Small content is hashed at every use.
 * That would make large content useless, so it is hashed at the likeliest moments, and then for a share of the time.
 */
final class RefSeal implements Seal {
    private static final int SMALL_BYTES = 4096;
    private static final int FIRST_PASSES = 2;

    /** A check is followed by this many times its own length without one. */
    private static final int REST = 50;

    private final @Nullable Object content;
    private final Refs refs;
    private final Key key;
    private final boolean small;
    private final ReentrantLock checking = new ReentrantLock();
    private final Set<String> readers = ConcurrentHashMap.newKeySet();

    private volatile @Nullable Key storedLikeness;
    private volatile boolean broken;
    private volatile int checks;
    private volatile long cost;
    private volatile long checkedAt = System.nanoTime();
    private volatile long passedAt;

    RefSeal(Refs refs, Key key, @Nullable Object content, long bytes) {
        this.refs = refs;
        this.key = key;
        this.content = content;
        this.small = bytes <= SMALL_BYTES;
    }

    /** For objects that are not stored by themselves, as they are now. */
    static RefSeal ofUnstored(Refs refs, Key digest, Object objects, long bytes) {
        RefSeal seal = new RefSeal(refs, digest, objects, bytes);
        seal.storedLikeness = refs.likenessOf(objects);
        return seal;
    }

    /** The first body of each function is always followed by a check. */
    @Override
    public void checkAfter(String function) {
        if (small || !readers.contains(function) || isRested()) {
            check(() -> !readers.contains(function) || isRested());
            readers.add(function);
        }
        if (broken) {
            throw new KnotworkException("The content of a Ref was changed while " + function + " ran. All the calls on"
                    + " a worker share it, so change a copy.");
        }
    }

    /** Throws if the content is found changed as its {@code Ref} is passed on. A pause is when a loop would change it. */
    void checkInPassing() {
        if (small || checks < FIRST_PASSES || isRested() || hasPaused()) {
            check(() -> checks < FIRST_PASSES || isRested() || hasPaused());
        }
        passedAt = System.nanoTime();
        if (broken) {
            throw new Refusal("the content of a Ref was changed after the Ref was first used. Make a new Ref of it");
        }
    }

    boolean isBroken() {
        return broken;
    }

    private boolean isRested() {
        return System.nanoTime() - checkedAt >= REST * cost;
    }

    private boolean hasPaused() {
        return System.nanoTime() - passedAt >= cost;
    }

    private void check(BooleanSupplier stillDue) {
        if (small) {
            compare();
            return;
        }
        checking.lock();
        try {
            if (stillDue.getAsBoolean()) {
                long start = System.nanoTime();
                checkedAt = start; // Keeps others from queueing up behind this check.
                passedAt = start;
                compare();
                checks = Math.min(checks, FIRST_PASSES) + 1;
                checkedAt = passedAt = System.nanoTime();
                cost = checkedAt - start;
            }
        } finally {
            checking.unlock();
        }
    }

    private void compare() {
        Key now;
        try {
            now = refs.digest(content);
        } catch (RuntimeException _) {
            broken = true; // It could be encoded before.
            return;
        }
        // A copy need not encode quite as its original did, and its getters may have filled their fields.
        if (!now.equals(key) && !refs.likenessOf(content).equals(storedLikeness())) {
            broken = true;
        }
    }

    private Key storedLikeness() {
        Key known = storedLikeness;
        if (known == null) {
            storedLikeness = known = refs.likenessOf(refs.fetch(key, null, null).content());
        }
        return known;
    }
}
