package dev.knotwork.values.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.form.BucketOrder;
import dev.knotwork.values.form.Inventory;
import dev.knotwork.values.form.Keying;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The lasting keys that one call has in other {@link Keying}s.
 *
 * <p>A client's JVM draws the order of a table of enums at each start, so its answer is saved for any order. Other callers
 * have one order, which a body may follow, so their answers are saved for that. Each kind also takes an answer of the other,
 * and the first order to be asked shares the clients' execution.
 */
public final class Rekeyings {
    /** Each takes a look-up. */
    private static final int MOST_ORDERS = 256;

    private static final Key OF_ONE_ORDER = Key.ofContent("of one order".getBytes(UTF_8));

    /** A key, and the copy of the arguments whose objects it has. An outcome is the same for all copies. */
    public record Place(OtherKey key, Received copy) {
        public byte[] outcomeOf(byte[] saved) {
            return copy.from(key, saved);
        }

        public byte[] toSave(byte[] outcome) {
            return copy.to(key, outcome);
        }
    }

    private final Received received;
    private final Inventory inventory;

    /** It is null unless the arguments show an order that a client draws. */
    private final @Nullable OtherKey anyOrder;

    /** @param received in the usual keying */
    public Rekeyings(Received received, Inventory inventory) {
        this.received = received;
        this.inventory = inventory;
        OtherKey key = inventory.mayDifferIn(Keying.IN_ANY_ORDER) ? received.keyIn(Keying.IN_ANY_ORDER) : null;
        anyOrder = key == null || Arrays.equals(key.keyed(), received.likeness()) ? null : key;
    }

    public boolean showsDrawnOrder() {
        return anyOrder != null;
    }

    /** Has the arguments' lasting key show no such order, here and for whoever receives the bytes that it returns. */
    public byte[] forAnyOrder(byte[] arguments, ChunkStore store) {
        received.rekey(Keying.IN_ANY_ORDER);
        return inAnyOrder(arguments, store);
    }

    /** The same only for whoever receives the bytes. */
    public static byte[] inAnyOrder(byte[] arguments, ChunkStore store) {
        return Detours.inAnyOrder(arguments, store);
    }

    /** Where a client's answer is. */
    public Stream<Place> ofClients() {
        return Optional.ofNullable(anyOrder).stream().map(key -> new Place(key, received));
    }

    /** Where other callers leave a copy of an answer for clients. */
    public Stream<Place> forClients() {
        return Optional.ofNullable(anyOrder).stream()
                .map(key -> new OtherKey(
                        FirstAnswerKeys.bytesOf(Key.ofCall(OF_ONE_ORDER, key.keyed())), false, key.objects()))
                .map(key -> new Place(key, received));
    }

    /** Where commits c6f78b27 and 6d27e7b0 may have saved the answer, other than under the call's own key. */
    public List<Place> ofReleases() {
        List<Keying> keyings = inventory.mayDifferIn(Keying.WITH_REGISTERED_COPIES)
                ? List.of(Keying.USUAL, Keying.WITH_REGISTERED_COPIES, Keying.WITH_REGISTERED_FIELDS)
                : List.of(Keying.USUAL);
        Set<ByteBuffer> seen = new HashSet<>(Set.of(ByteBuffer.wrap(received.likeness())));
        List<Place> places = new ArrayList<>();
        if (keyings.size() == 1 && received.keying == Keying.USUAL) {
            return places;
        }
        for (Received copy : received.keying == Keying.USUAL ? List.of(received) : inEachOrder()) {
            for (Keying keying : keyings) {
                OtherKey key = copy.keyIn(keying);
                if (key != null && seen.add(ByteBuffer.wrap(key.keyed()))) {
                    places.add(new Place(key, copy));
                }
            }
        }
        return places;
    }

    /** Why they may have saved it under yet another key, or null. */
    public @Nullable String doubt() {
        if (received.keying == Keying.IN_ANY_ORDER) {
            return "an earlier release's key shows the order that a client's table of enums or currencies happened to have";
        }
        if (mayHaveBeenPartlyCopied()) {
            return "an earlier release copied a library's own objects, except where they were in a constant";
        }
        if (inventory.hasKeyBesideItsRef()) {
            return "an earlier release could pass a copy of an object from a Ref, if a function had handed it on";
        }
        return inventory.skipsHook()
                ? "an earlier release ran a library's writeReplace on these arguments, which may change them"
                : null;
    }

    private boolean mayHaveBeenPartlyCopied() {
        if (!inventory.mayDifferIn(Keying.WITH_REGISTERED_COPIES)) {
            return false;
        }
        OtherKey copied = received.keyIn(Keying.WITH_REGISTERED_COPIES);
        OtherKey own = received.keyIn(Keying.WITH_REGISTERED_FIELDS);
        return copied != null && own != null && !copied.isSameAs(own) && received.hidesConstants();
    }

    private List<Received> inEachOrder() {
        BucketOrder first = new BucketOrder(0);
        List<Received> copies = new ArrayList<>(List.of(received.inOrder(null), received.inOrder(first)));
        LongStream.range(1, Math.min(first.count(), MOST_ORDERS))
                .forEach(number -> copies.add(received.inOrder(new BucketOrder(number))));
        return copies;
    }
}
