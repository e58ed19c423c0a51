package dev.knotwork.values.call;

import static java.util.Comparator.comparingInt;

import dev.knotwork.KnotworkException;
import dev.knotwork.values.Key;
import dev.knotwork.values.call.Detours.Detour;
import dev.knotwork.values.content.Content;
import dev.knotwork.values.form.Likeness;
import dev.knotwork.values.form.Values;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The other encodings of a call's arguments under which its first answer may be saved. */
final class FirstAnswerKeys {
    /** Listed caches are read again at every call, which is not worth it for larger ones. */
    private static final long MOST_BYTES_WITH_CACHES = 4 << 20;

    private final Map<String, MethodSignature> beforeListing = new ConcurrentHashMap<>();
    private final MethodSignature own;

    /** In this, only the static fields that the function can read hold constants. */
    private final MethodSignature narrowed;

    /** It must hand on the very constants under which its callees' answers may have been saved. */
    private final boolean callsAnother;

    private final Values values;
    private final Values seen;
    private final Method method;

    FirstAnswerKeys(MethodSignature own, Values values, Method method) {
        this.own = own;
        this.values = values;
        this.method = method;
        this.seen = values.asSeenBy(method);
        this.narrowed = new MethodSignature(seen, method);
        this.callsAnother = values.leadsToFirstAnswer(method);
    }

    /** What a caller sends: the arguments, with any other encodings of them under which an answer may have been saved. */
    Arguments withDetours(@Nullable Object[] arguments, Arguments released) {
        return withDetours(arguments, released, true);
    }

    /**
     * The released encoding does not tell a static array from a like one, nor show what a constant has memoized. Where that
     * can matter, the arguments go in the current encoding, and the released one is only a detour.
     */
    private Arguments withDetours(@Nullable Object[] arguments, Arguments released, boolean looksBack) {
        Likeness likeness = likenessIn(values, arguments, Content.MAX_REF_BYTES);
        if (likeness == null) {
            return released;
        }
        List<Key> makers = likeness.withMemos().stream()
                .map(constant -> values.lastingMakerOf(constant, method))
                .toList();
        boolean isExact = !makers.isEmpty()
                || (likeness.namesConstant()
                        && (likeness.hasIdentity() || released.mayBeNeeded())
                        && holdVisibleConstant(arguments));
        Arguments sent = isExact ? own.encodeExactly(arguments) : released;
        List<Detour> detours = new ArrayList<>(isExact ? List.of(Detour.of(released, true, sent)) : List.of());
        if (looksBack) {
            Arguments copies = likeness.namesMarker() || !makers.isEmpty() ? asCopies(arguments) : null;
            if (copies != null && !Arrays.equals(copies.bytes(), released.bytes())) {
                detours.add(Detour.ofCopies(copies, sent, values));
            }
            // The fewer entries a list lacks, the later it was in use.
            for (String cache : likeness.listedCaches().stream()
                    .sorted(comparingInt(values::placeInList).reversed())
                    .toList()) {
                Arguments earlier = asBeforeListing(cache, arguments);
                if (earlier != null && !Arrays.equals(earlier.bytes(), released.bytes())) {
                    detours.add(Detour.of(earlier, false, sent));
                }
            }
        }
        return detours.isEmpty() ? released : Detours.write(sent, isExact, detours, makers, values.store);
    }

    /**
     * Release 0.1.0 sent a copy of a marker, or of a constant with a filled memo. That was right for a function which cannot
     * read the field. It is null if this one can, or if no copy can be made.
     */
    private @Nullable Arguments asCopies(@Nullable Object[] arguments) {
        try {
            return seen.released().keepsArguments(arguments) ? narrowed.encode(arguments, false) : null;
        } catch (RuntimeException _) {
            return null;
        }
    }

    private boolean holdVisibleConstant(@Nullable Object[] arguments) {
        Likeness visible = likenessIn(seen, arguments, Content.MAX_REF_BYTES);
        return visible != null && visible.namesConstant();
    }

    private @Nullable Likeness likenessIn(Values encoding, @Nullable Object[] arguments, long limit) {
        return Likeness.ofArguments(encoding, arguments, values.released().values, limit);
    }

    /** What a caller sent while this field was part of the key. It is null if none can have been sent, or if it is too large. */
    private @Nullable Arguments asBeforeListing(String cache, @Nullable Object[] arguments) {
        MethodSignature earlier =
                beforeListing.computeIfAbsent(cache, _ -> new MethodSignature(values.beforeListing(cache), method));
        FirstAnswerKeys keys = earlier.firstAnswerKeys();
        try {
            return likenessIn(keys.values, arguments, MOST_BYTES_WITH_CACHES) == null
                    ? null
                    : keys.withDetours(arguments, earlier.encode(arguments, false), false);
        } catch (RuntimeException _) {
            return null; // The cache cannot be passed, or another thread is filling it.
        }
    }

    /** See {@link Received#merged}. */
    @Nullable
    Arguments merged(@Nullable Object[] arguments, byte[] encoded) {
        Arguments merged;
        try {
            merged = (callsAnother ? own : writerOf(encoded)).encode(arguments, true);
        } catch (KnotworkException _) {
            merged = own.encode(arguments, true); // A constant in them can travel only by its name.
        }
        // A copy need not encode quite as its original did, so the merging itself must have made the difference.
        boolean isSame = Arrays.equals(merged.bytes(), encoded)
                || Arrays.equals(merged.bytes(), own.encode(arguments, false).bytes());
        return isSame ? null : merged;
    }

    /** See {@link Received#likeness}. It is null if they have none. */
    @Nullable
    Arguments likeness(@Nullable Object[] arguments, byte[] encoded) {
        Arguments likeness = writerOf(encoded).likenessOf(arguments);
        return likeness != null ? likeness : own.likenessOf(arguments);
    }

    /** What is stored already names its constants, so those beside it must keep their names too. */
    private MethodSignature writerOf(byte[] encoded) {
        return Content.namedBy(encoded).isEmpty() ? narrowed : own;
    }
}
