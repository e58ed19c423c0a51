package dev.knotwork.values.form;

import dev.knotwork.Ref;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Envelope;
import java.lang.ref.SoftReference;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The {@code Ref}s of a call's arguments, so that an outcome which holds one holds the caller's own. Each is known by its digest,
 * and its place among those with like contents. They follow the objects that an outcome may refer to.
 */
public final class PassedRefs {
    /** Empty on the caller's side, which must not keep content that the program has dropped. */
    private final List<Ref<?>> received;

    private @Nullable Map<Key, List<SoftReference<Ref<?>>>> byName;

    /** Where a client got them. Those that it has not opened may hold others. */
    private List<OutcomeRefs> sources = List.of();

    private PassedRefs(List<Ref<?>> received) {
        this.received = received;
    }

    /** Null if decoding gives the same ones anyway, or ones that no code can tell from them. */
    public static @Nullable PassedRefs sentBy(Encoder out) {
        if (out.refs().isEmpty() && out.refsAhead.isEmpty()) {
            return null;
        }
        List<Ref<?>> refs = new ArrayList<>(out.refs());
        refs.addAll(out.refsAhead);
        if (refs.stream().allMatch(Refs::isAsDecoded)) {
            return null;
        }
        PassedRefs passed = new PassedRefs(List.of());
        List<RefsMet.Met> all = RefsMet.under(refs);
        passed.byName = index(all);
        passed.sources = all.stream()
                .flatMap(met -> Stream.ofNullable(Refs.outcomeOf(met.ref)))
                .distinct()
                .toList();
        return passed;
    }

    public static @Nullable PassedRefs readBy(Decoder in) {
        return in.refs().isEmpty() ? null : new PassedRefs(in.refs());
    }

    /** All that an outcome may refer to. */
    public static List<@Nullable Object> after(List<@Nullable Object> numbered, @Nullable PassedRefs refs) {
        if (refs == null) {
            return numbered;
        }
        List<@Nullable Object> all = new ArrayList<>(numbered);
        all.add(refs);
        return all;
    }

    static @Nullable PassedRefs among(List<@Nullable Object> referable) {
        return !referable.isEmpty() && referable.getLast() instanceof PassedRefs refs ? refs : null;
    }

    private static Map<Key, List<SoftReference<Ref<?>>>> index(List<RefsMet.Met> all) {
        Map<Key, List<SoftReference<Ref<?>>>> byName = new HashMap<>();
        for (RefsMet.Met met : all) {
            byName.computeIfAbsent(met.key, _ -> new ArrayList<>(1)).add(new SoftReference<>(met.ref));
        }
        return byName;
    }

    /** A body's are listed only once it has ended, when those that it has opened show the ones inside them. */
    private List<SoftReference<Ref<?>>> like(Ref<?> ref) {
        if (byName == null) {
            byName = index(RefsMet.under(received));
        }
        return byName.getOrDefault(Refs.nameOf(ref), List.of());
    }

    private int placeOf(Ref<?> ref) {
        List<SoftReference<Ref<?>>> like = like(ref);
        for (int place = 0; place < like.size(); place++) {
            if (like.get(place).refersTo(ref)) {
                return place;
            }
        }
        return -1;
    }

    /** The contents that the program has asked for, unlike those that stand for plain arguments. */
    List<RefsMet.Met> opened() {
        return RefsMet.under(received).stream()
                .filter(met -> Refs.isOpened(met.ref))
                .toList();
    }

    boolean has(Ref<?> ref) {
        return placeOf(ref) >= 0;
    }

    /** Comes before a {@code Ref} of an outcome. */
    void mark(Encoder out, Ref<?> ref) {
        int place = placeOf(ref);
        if (place >= 0) {
            out.relabel(Envelope.ALIASING);
            out.writeByte(Form.PASSED_REF);
            out.writeNumber(place);
        }
    }

    static Ref<?> read(Decoder in) {
        int place = in.readInt();
        Ref<?> copy = (Ref<?>) Objects.requireNonNull(in.read(Slot.ANY));
        List<SoftReference<Ref<?>>> like = in.passedRefs == null ? List.of() : in.passedRefs.like(copy);
        Ref<?> own = place < like.size() ? like.get(place).get() : null;
        if (own != null) {
            return own;
        }
        return in.passedRefs != null && like.isEmpty() && Refs.isPlainCopy(copy) ? in.passedRefs.inner(copy) : copy;
    }

    /** Has an unopened content hold this very {@code Ref} once it is opened. */
    private Ref<?> inner(Ref<?> copy) {
        Ref<?> inner = copy;
        for (OutcomeRefs source : sources) {
            inner = source.adopt(inner);
        }
        return inner;
    }
}
