package dev.knotwork.values.form;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.Parking;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.content.HeldNames;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.content.Storing;
import dev.knotwork.values.raw.RawObjects;
import java.lang.ref.WeakReference;
import java.lang.reflect.Constructor;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Stores the content of each {@link Ref} once, and gives all who decode a digest the same lazily filled one, but for {@link OutcomeRefs}. */
final class Refs {
    /** Stands for a value that was stored ahead, and decodes to that value. */
    record StandIn(Key content, List<Ref<?>> refs) {
        void write(Encoder out) {
            out.writeName(content);
            if (!refs.isEmpty()) {
                out.refsAhead =
                        Stream.concat(out.refsAhead.stream(), refs.stream()).toList();
            }
        }
    }

    /**
     * One copy of stored content. It has no seal if it is deeply immutable, or if writes to it are refused.
     *
     * @param isPrivate whether it is immutable but for lazy fields that are filled in place, so that each reader needs its own
     */
    record Copy(@Nullable Object content, @Nullable RefSeal seal, RefPlaces places, boolean isPrivate) {}

    private static final Constructor<?> NEW_REF = RawObjects.reflect(() -> {
        Constructor<?> constructor = Ref.class.getDeclaredConstructor(Supplier.class);
        constructor.setAccessible(true);
        return constructor;
    });

    private static final CompletableFuture<?> DURABLE = CompletableFuture.completedFuture(true);

    private static final Key NO_NAME = new Key(0, 0);

    private final Values values;
    private final Cache<Key, Ref<?>> decoded =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();

    /** Keeps them between calls. It is emptied when the cluster asks which content is in use. */
    private final Cache<Key, Ref<?>> recent =
            Caffeine.newBuilder().softValues().executor(Runnable::run).build();

    /** The contents that {@link OutcomeRefs} may share after all. */
    final Cache<Key, Copy> immutable =
            Caffeine.newBuilder().softValues().executor(Runnable::run).build();

    private final Cache<Ref<?>, ContentLikeness> likenesses = Caffeine.newBuilder()
            .weakKeys()
            .softValues()
            .executor(Runnable::run)
            .build();

    @SuppressWarnings("UnnecessaryLambda") // It is registered weakly, so this field must hold it.
    private final Runnable release = () -> {
        recent.invalidateAll();
        likenesses.invalidateAll();
    };

    /** Code that is no function's body has had some copy's mutable content. */
    volatile boolean anyUnwatched;

    /** Null until a {@code Cluster} client has a content that it could change. */
    private volatile @Nullable FrozenContents frozen;

    Refs(Values values) {
        this.values = values;
        HeldNames.onRelease(release);
    }

    synchronized FrozenContents frozen() {
        FrozenContents known = frozen;
        if (known == null) {
            frozen = known = new FrozenContents(values.store);
        }
        return known;
    }

    /** See {@link FrozenContents#checkCopied}. */
    void checkCopied() {
        FrozenContents all = frozen;
        if (all != null) {
            all.checkCopied();
        }
    }

    /** @param mayChange whether to watch for a change to the content */
    void write(Encoder out, Ref<?> ref, boolean mayChange) {
        out.unsettle();
        if (out.naming == Constants.Naming.AS_RELEASED) {
            return;
        }
        if (mayChange && out.isLikeness()) {
            writeLikeness(out, ref);
            return;
        }
        // The program's own Ref has one receipt, which is for the current encoding.
        Refs keeper = mayChange ? values.current().refs : this;
        Key key = null;
        while (key == null) {
            key = keeper.tryToStore(ref, out, mayChange);
        }
        out.noteWritten(ref);
        if (out.tiedRefs != null) {
            out.writeNumber(out.tiedRefs.getOrDefault(atHand(ref, null), -1));
        }
        out.writeName(keeper == this ? key : values.released().nameOf(ref, key));
    }

    private static RefPlaces placesOf(Ref<?> ref) {
        RefReceipt receipt = RefReceipt.of(ref);
        return receipt != null ? receipt.places().get() : RefPlaces.NONE;
    }

    private static @Nullable FetchedContent fetchedOf(Ref<?> ref) {
        RefReceipt receipt = RefReceipt.of(ref);
        return receipt != null ? receipt.fetched() : null;
    }

    /** Whether its content is not known here to hold anything mutable, or another {@code Ref}. */
    static boolean showsNothing(Ref<?> ref) {
        return placesOf(ref) == RefPlaces.NONE;
    }

    /** Whether it is what its digest alone decodes to. */
    static boolean isPlainCopy(Ref<?> ref) {
        FetchedContent fetched = fetchedOf(ref);
        return fetched != null && fetched.tied == null;
    }

    /** Whether no code could tell it from the one that the next decoder of its digest gets. */
    static boolean isAsDecoded(Ref<?> ref) {
        return fetchedOf(ref) == null ? showsNothing(ref) : isPlainCopy(ref) && outcomeOf(ref) == null;
    }

    static @Nullable OutcomeRefs outcomeOf(Ref<?> ref) {
        FetchedContent fetched = fetchedOf(ref);
        return fetched == null ? null : fetched.outcome;
    }

    static boolean isLargeArgument(Ref<?> ref) {
        RefReceipt receipt = RefReceipt.of(ref);
        return receipt != null && receipt.fetched() == null && receipt.seal().get() == null;
    }

    /** Its digest. One that has not been stored, or whose storing has failed, has a name that no content has. */
    static Key nameOf(Ref<?> ref) {
        RefReceipt receipt = RefReceipt.of(ref);
        Storing storing = receipt != null && receipt.writer() == null ? Parking.join(receipt.storing()) : null;
        return storing == null ? NO_NAME : storing.key();
    }

    static RefsMet.Met atHand(Ref<?> ref, RefsMet.@Nullable Met around) {
        return new RefsMet.Met(ref, nameOf(ref), placesOf(ref), around);
    }

    /** This process's content of a {@code Ref} that has been written or read. */
    static Copy open(Ref<?> ref) {
        FetchedContent fetched = fetchedOf(ref);
        return fetched != null ? fetched.copyFor(null) : new Copy(ref.get(), null, placesOf(ref), false);
    }

    void writeLikeness(Encoder out, Ref<?> ref) {
        ContentLikeness known = likenesses.getIfPresent(ref);
        Object content = ref.get();
        if (known == null || !known.fits(content)) {
            known = ContentLikeness.ofContent(values, content);
            likenesses.put(ref, known);
        }
        known.writeTo(out);
    }

    /** Whether it is a copy whose {@code get} has been called, or from which a callee has returned an object. */
    static boolean isOpened(Ref<?> ref) {
        FetchedContent fetched = fetchedOf(ref);
        return fetched != null && fetched.isOpened;
    }

    /** Whether this process would have to fetch the content. */
    static boolean isUnread(Ref<?> ref) {
        RefReceipt receipt = RefReceipt.of(ref);
        return receipt != null && receipt.fetched() != null && receipt.fetched().isUnread();
    }

    /** Throws if the content is found changed, as when the {@code Ref} is written. */
    static void check(Ref<?> ref) {
        RefReceipt receipt = RefReceipt.of(ref);
        if (receipt != null) {
            receipt.check();
        }
    }

    /** The same, if the program made it. A copy may hold the very {@code Ref} that is being checked. */
    static void checkIfOwn(Ref<?> ref) {
        if (fetchedOf(ref) == null) {
            check(ref);
        }
    }

    Ref<?> read(Decoder in) {
        in.unsettle();
        int row = in.tiedRefs == null ? -1 : in.readInt();
        Key key = in.readName();
        Ref<?> known = in.tiedRefs != null && row >= 0 ? in.tiedRefs.get(row) : plainCopy(key, in.outcomeRefs);
        check(known);
        return in.noteRead(known);
    }

    private Ref<?> plainCopy(Key key, @Nullable OutcomeRefs outcome) {
        return outcome != null
                ? outcome.get(key, () -> newCopy(key, null, outcome))
                : recent.get(key, name -> decoded.get(name, cached -> newCopy(cached, null, null)));
    }

    Ref<?> newCopy(Key name, @Nullable TiedCopy tied, @Nullable OutcomeRefs outcome) {
        // A cache keeps its own key until it is cleaned, so the Ref gets a copy that goes with it.
        Key key = new Key(name.high(), name.low());
        HeldNames.hold(key);
        FetchedContent fetched = new FetchedContent(this, values, key, tied, outcome);
        Ref<?> ref = RawObjects.reflect(() -> (Ref<?>) NEW_REF.newInstance(fetched));
        RefReceipt.set(
                ref,
                new RefReceipt(
                        values.store,
                        null,
                        CompletableFuture.completedFuture(new Storing(key, DURABLE)),
                        fetched::unwatched,
                        fetched::places,
                        fetched));
        return ref;
    }

    /** One whose maker must keep the content reachable for as long as it is used. */
    static Ref<?> weaklyHolding(Object content) {
        Supplier<@Nullable Object> weak = new WeakReference<>(content)::get;
        return RawObjects.reflect(() -> (Ref<?>) NEW_REF.newInstance(weak));
    }

    /** Gives a tied copy the objects that it shares with the value around it. */
    void give(Ref<?> ref, Map<Integer, Object> objects) {
        FetchedContent fetched = Objects.requireNonNull(fetchedOf(ref));
        List<Object> all = List.copyOf(objects.values());
        RefSeal seal = Depth.walk(() -> {
            Encoder out = encode(all, null, 0, false);
            long bytes = out.position();
            return RefSeal.ofUnstored(this, out.finishAsContent(), all, bytes);
        });
        Objects.requireNonNull(fetched.tied).give(objects, seal);
        all.forEach(values.statics::freeze);
        fetched.forget(); // A set of Refs opens them as it is built.
    }

    /** Reads what a {@link StandIn} stands for. */
    @Nullable
    Object readContent(Decoder in) {
        Ref<?> ref = read(in);
        FetchedContent fetched = fetchedOf(ref);
        return fetched == null ? ref.get() : fetched.contentFor(null);
    }

    /** Reads a place in a {@code Ref}, and gives what this process's copy has there. */
    @Nullable
    Object readPlace(Decoder in) {
        Copy copy = open(read(in));
        in.keep(copy);
        return copy.places.at(in.readInt());
    }

    /** The same in an outcome. Its reader may use the object at any time, so the content stays as long as the {@code Ref}. */
    static @Nullable Object readPassedPlace(Decoder in) {
        Ref<?> ref = (Ref<?>) Objects.requireNonNull(in.read(Slot.ANY));
        Copy copy = open(ref);
        FetchedContent fetched = fetchedOf(ref);
        if (fetched != null) {
            fetched.pin(copy);
        }
        return copy.places.at(in.readInt());
    }

    StandIn storeAhead(@Nullable Object value, int parameter) {
        Encoder out = encode(value, () -> {
            Encoder fresh = newEncoder(values.store, 0);
            fresh.mayFill = _ -> true;
            return fresh;
        });
        // No decoder reads this. It keeps the digest, and so the copy, apart from that of any like value in the call.
        out.writeNumber(parameter);
        return new StandIn(out.finishAsContent(), out.refs());
    }

    /** Makes a value durable. No declared type is used, so that its digest is the same wherever it is passed. */
    Key store(@Nullable Object content, int depth) {
        return encode(content, values.store, depth, mergesEqual()).finishAsContent();
    }

    /** The key that {@link #store} would return. */
    Key digest(@Nullable Object content) {
        return Depth.walk(() -> encode(content, null, 0, mergesEqual()).finishAsContent());
    }

    @Nullable
    Imprint imprintOf(@Nullable Object content) {
        return Imprint.of(content, values);
    }

    /** A digest that leaves out what no code can see. */
    Key likenessOf(@Nullable Object content) {
        return Depth.walk(() -> {
            Encoder out =
                    new Encoder(values, null, Envelope.VALUE, Content.MAX_REF_BYTES, 0).mergingEqual(mergesEqual());
            out.isContent = true;
            out.forgetsFlat = true;
            out.skipUnseen();
            out.write(content, Slot.ANY);
            return out.finishAsContent();
        });
    }

    Copy fetch(Key key, @Nullable TiedCopy tied, @Nullable Survivors survivors, @Nullable OutcomeRefs outcome) {
        return Depth.walk(() -> {
            Decoder in = new Decoder(values, Envelope.spilled(key)).within(outcome);
            Map<Form.Filling, List<Object>> lazy = new EnumMap<>(Form.Filling.class);
            in.collectLazy(lazy);
            in.tied = tied;
            in.survivors = survivors;
            Object content = in.read(Slot.ANY);
            boolean isPrivate = in.mutablesRead == 0 && lazy.containsKey(Form.Filling.IN_PLACE);
            if (in.mutablesRead == 0 && !isPrivate) {
                lazy.getOrDefault(Form.Filling.AT_ONCE, List.of()).forEach(values.store::protect);
            }
            return new Copy(
                    content,
                    in.mutablesRead == 0 ? null : new RefSeal(this, key, content, in.position()),
                    RefPlaces.ofCopy(content, in),
                    isPrivate);
        });
    }

    /** An earlier release's key of a first answer shows which equal parts of the content are one object. */
    private boolean mergesEqual() {
        return !values.isReleased() && !values.mayHaveOldAnswers();
    }

    private Encoder encode(@Nullable Object content, @Nullable ChunkStore store, int depth, boolean mergesEqual) {
        return encode(content, () -> newEncoder(store, depth).mergingEqual(mergesEqual));
    }

    private Encoder newEncoder(@Nullable ChunkStore store, int depth) {
        Encoder out = new Encoder(values, store, Envelope.VALUE, Content.MAX_REF_BYTES, depth);
        out.isContent = true;
        out.forgetsFlat = true;
        out.keepSplitPoints();
        return out;
    }

    private Encoder encode(@Nullable Object content, Supplier<Encoder> fresh) {
        Encoder out = Encoder.ofValue(fresh, content, Slot.ANY);
        out.valueBytes = out.position();
        out.writeMakers(values.statics::makerOf);
        return out;
    }

    private @Nullable Key tryToStore(Ref<?> ref, Encoder holder, boolean mayChange) {
        RefReceipt seen = RefReceipt.of(ref);
        if (seen != null && seen.store() == values.store) {
            if (seen.writer() == Thread.currentThread()) {
                throw new Refusal("a Ref in it contains itself. Break the cycle");
            }
            seen.check();
            FrozenContents all = frozen;
            if (all != null && seen.fetched() != null) {
                all.checkUnder(seen.fetched().key);
            }
            Storing storing = Parking.join(seen.storing());
            if (storing != null && storing.durable().state() != Future.State.SUCCESS) {
                holder.awaitBeforeFinishing(storing.durable(), 0);
            }
            return storing == null ? null : storing.key();
        }
        RefReceipt mine = new RefReceipt(
                values.store,
                Thread.currentThread(),
                new CompletableFuture<>(),
                () -> null,
                () -> RefPlaces.NONE,
                null);
        if (!RefReceipt.replace(ref, seen, mine)) {
            return null;
        }
        try {
            Object content = ref.get();
            // The program's own Ref has one digest wherever it goes.
            Encoder out = encode(content, values.store, holder.depth(), mayChange ? mergesEqual() : holder.mergesEqual);
            holder.newContentBytes += out.position() + out.newContentBytes;
            Storing storing = out.beginStoring();
            // Even what looks immutable may be a view, which its maker can change from behind.
            RefSeal seal = mayChange ? new RefSeal(this, storing.key(), content, out.position()) : null;
            RefPlaces places = RefPlaces.ofOriginal(content, out);
            if (values.store.closesEarly() && seal != null && places != RefPlaces.NONE) {
                frozen().add(storing.key(), seal, false);
            }
            if (mayChange && places != RefPlaces.NONE && !holder.isOutcome) {
                values.statics.freeze(content);
            }
            RefReceipt done = new RefReceipt(values.store, null, mine.storing(), () -> seal, () -> places, null);
            RefReceipt.set(ref, done);
            CompletableFuture<?> durable = storing.durable().whenComplete((_, failure) -> {
                if (failure != null) {
                    // The next to pass the Ref tries again.
                    RefReceipt.replace(ref, done, null);
                }
            });
            mine.storing().complete(new Storing(storing.key(), durable));
            holder.awaitBeforeFinishing(durable, out.position());
            return storing.key();
        } finally {
            if (!mine.storing().isDone()) {
                RefReceipt.set(ref, null);
                mine.storing().complete(null);
            }
        }
    }
}
