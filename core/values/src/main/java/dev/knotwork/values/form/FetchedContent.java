package dev.knotwork.values.form;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Refs.Copy;
import java.lang.ref.SoftReference;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds content softly, so that a cached result which names a gigabyte does not pin it, if it can be fetched again. */
final class FetchedContent implements Supplier<@Nullable Object> {
    private final Refs refs;
    private final Values values;
    final Key key;
    final @Nullable TiedCopy tied;
    final @Nullable OutcomeRefs outcome;
    private final ReentrantLock fetching = new ReentrantLock();
    private volatile SoftReference<Copy> held = new SoftReference<>(null);
    private volatile @Nullable Survivors survivors;

    @SuppressWarnings("unused") // It only keeps the soft reference from being cleared.
    private @Nullable Copy pinned;

    private final Map<Object, Copy> ofReaders = Collections.synchronizedMap(new WeakHashMap<>(0));

    /** Code that is no function's body has had the content, such as {@code main}. */
    private volatile boolean unwatched;

    volatile boolean isOpened;

    FetchedContent(Refs refs, Values values, Key key, @Nullable TiedCopy tied, @Nullable OutcomeRefs outcome) {
        this.refs = refs;
        this.values = values;
        this.outcome = outcome;
        this.tied = tied;
        this.key = key;
    }

    @Override
    public @Nullable Object get() {
        Object content = values.opensRefsInContext ? contentInContext() : contentFor(values.statics.reader());
        if (!isOpened) {
            isOpened = true;
        }
        values.store.delivering();
        return content;
    }

    private @Nullable Object contentInContext() {
        Thread thread = Thread.currentThread();
        ClassLoader outer = thread.getContextClassLoader();
        thread.setContextClassLoader(values.forms.loader);
        try {
            return contentFor(values.statics.reader());
        } finally {
            thread.setContextClassLoader(outer);
        }
    }

    /** @param reader null for one who will not ask again */
    @Nullable
    Object contentFor(@Nullable Object reader) {
        return copyFor(reader).content();
    }

    Copy copyFor(@Nullable Object reader) {
        Copy copy = held.get();
        if (copy == null || isSpoilt(copy)) {
            copy = fetch();
        }
        if (copy.isPrivate()) {
            return privateCopy(reader);
        }
        if (copy.seal() != null && !values.store.watch(copy.seal()) && !unwatched) {
            unwatched = true;
            refs.anyUnwatched = true;
        }
        return copy;
    }

    private Copy privateCopy(@Nullable Object reader) {
        Copy copy = reader == null ? null : ofReaders.get(reader);
        if (copy == null) {
            copy = decode(null);
            if (reader != null) {
                ofReaders.put(reader, copy);
            }
        }
        return copy;
    }

    boolean isUnread() {
        return held.get() == null;
    }

    /** Has the next reader decode it again, with none of its earlier objects. */
    void forget() {
        survivors = null;
        held.clear();
    }

    /** Keeps a copy for as long as its {@code Ref}. Its reader may return an object of it in turn, so it counts as opened. */
    void pin(Copy copy) {
        pinned = copy;
        isOpened = true;
    }

    /** A content that holds nothing mutable but other {@code Ref}s has no seal of its own. */
    void checkInner() {
        Copy copy = held.get();
        if (copy != null && !copy.places().refs.isEmpty() && (refs.anyUnwatched || tied != null)) {
            for (RefsMet.Met inner : RefsMet.under(copy.places().refs)) {
                RefReceipt receipt = RefReceipt.of(inner.ref);
                if (receipt != null) {
                    receipt.checkOwnParts();
                }
            }
        }
    }

    RefPlaces places() {
        Copy copy = held.get();
        Survivors earlier = survivors;
        if (copy == null && earlier != null && earlier.hasAny()) {
            return fetch().places();
        }
        RefPlaces known = copy != null ? copy.places() : tied == null ? RefPlaces.NONE : tied.placesUnopened();
        return known != null ? known : fetch().places();
    }

    @Nullable
    RefSeal unwatched() {
        Copy copy = unwatched ? held.get() : null;
        return copy == null ? null : copy.seal();
    }

    /** The calls that had a changed copy have failed, and later ones get a new one. */
    private boolean isSpoilt(Copy copy) {
        return copy.seal() != null && copy.seal().isBroken();
    }

    private Copy fetch() {
        fetching.lock();
        try {
            Copy copy = held.get();
            if (copy == null || isSpoilt(copy)) {
                copy = decode(copy == null ? survivors : null);
                survivors = Survivors.of(copy.places(), copy.seal() != null, values.forms);
                if (copy.seal() != null && values.store.protect(copy.content())) {
                    copy = new Copy(copy.content(), null, copy.places(), false);
                } else if (copy.seal() != null) {
                    values.statics.freeze(copy.content());
                }
                if (values.store.closesEarly() && copy.seal() != null) {
                    refs.frozen().add(key, copy.seal(), true);
                }
                held = new SoftReference<>(copy);
                pinned = values.store.closesEarly() ? copy : null;
                unwatched = false;
            }
            return copy;
        } finally {
            fetching.unlock();
        }
    }

    private Copy decode(@Nullable Survivors earlier) {
        try {
            if (outcome == null || tied != null) {
                return refs.fetch(key, tied, earlier, outcome);
            }
            Copy copy = refs.immutable.getIfPresent(key);
            if (copy == null) {
                copy = refs.fetch(key, null, earlier, outcome);
                if (copy.places() == RefPlaces.NONE && copy.seal() == null && !copy.isPrivate()) {
                    refs.immutable.put(new Key(key.high(), key.low()), copy);
                }
            }
            return copy;
        } catch (RuntimeException e) {
            KnotworkException failure = Refusal.explain("Cannot read the content of a Ref", e);
            values.store.fetchFailed(failure);
            throw failure;
        } catch (Error e) {
            values.store.fetchFailed(e);
            throw e;
        }
    }
}
