package dev.knotwork.values.form;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.content.Seal;
import java.lang.ref.SoftReference;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Notices a change in one copy of a {@code Ref}'s content, at every use. It hashes the content again, unless an {@link
 * Imprint} shows that nothing has been stored in it since it was last hashed.
 */
final class RefSeal implements Seal {
    private static final int SMALL_BYTES = 4096;

    private final @Nullable Object content;
    private final Refs refs;
    private final Key key;

    /** False while a thread is taking an imprint, and for good if one would not help. */
    private final AtomicBoolean mayImprint;

    private volatile SoftReference<Imprint> imprint = new SoftReference<>(null);
    private volatile @Nullable Key storedLikeness;
    private volatile boolean broken;

    RefSeal(Refs refs, Key key, @Nullable Object content, long bytes) {
        this.refs = refs;
        this.key = key;
        this.content = content;
        this.mayImprint = new AtomicBoolean(bytes > SMALL_BYTES);
    }

    /** For objects that are not stored by themselves, as they are now. */
    static RefSeal ofUnstored(Refs refs, Key digest, Object objects, long bytes) {
        RefSeal seal = new RefSeal(refs, digest, objects, bytes);
        seal.storedLikeness = refs.likenessOf(objects);
        return seal;
    }

    @Override
    public void checkAfter(String function) {
        if (hasChanged()) {
            throw new KnotworkException("The content of a Ref was changed while " + function + " ran. All the calls on"
                    + " a worker share it, so change a copy.");
        }
    }

    /** Throws if the content is found changed as its {@code Ref} is passed on. */
    void checkInPassing() {
        if (hasChanged()) {
            throw new Refusal("the content of a Ref was changed after the Ref was first used. Make a new Ref of it");
        }
    }

    boolean isBroken() {
        return broken;
    }

    String contentType() {
        return content == null ? "null" : content.getClass().getTypeName();
    }

    boolean hasChanged() {
        Imprint known = imprint.get();
        if (broken || (known != null && known.holds())) {
            return broken;
        }
        // It is taken first, so that the hash vouches for the state that it has.
        Imprint taken = mayImprint.getAndSet(false) ? refs.imprintOf(content) : null;
        if (!hashesAsStored()) {
            broken = true;
        } else if (taken != null && taken.holds()) {
            imprint = new SoftReference<>(taken);
            mayImprint.set(true);
        }
        return broken;
    }

    private boolean hashesAsStored() {
        Key now;
        try {
            now = refs.digest(content);
        } catch (RuntimeException _) {
            return false; // It could be encoded before.
        }
        // A copy need not encode quite as its original did, and its getters may have filled their fields.
        return now.equals(key) || refs.likenessOf(content).equals(storedLikeness());
    }

    private Key storedLikeness() {
        Key known = storedLikeness;
        if (known == null) {
            storedLikeness =
                    known = refs.likenessOf(refs.fetch(key, null, null, null).content());
        }
        return known;
    }
}
