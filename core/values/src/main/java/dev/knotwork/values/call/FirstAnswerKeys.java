package dev.knotwork.values.call;

import static java.util.Comparator.comparingInt;

import dev.knotwork.values.Key;
import dev.knotwork.values.content.ByteSink;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Envelope;
import dev.knotwork.values.form.Inventory;
import dev.knotwork.values.form.Keying;
import dev.knotwork.values.form.Values;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Makes the keys under which a function's first answers are saved, and those under which they once may have been. */
public final class FirstAnswerKeys {
    /** Each choice among the listed fields takes an encoding, so of more than these only the likeliest choices are tried. */
    private static final int MOST_FIELDS_COMBINED = 3;

    private final Map<Set<String>, FirstAnswerKeys> relisted = new ConcurrentHashMap<>();
    private final Values values;

    /** In these, only the static fields that the function can read hold constants. */
    private final Values seen;

    private final Values asReleased;
    private final Map<Values, MethodSignature> writers = new ConcurrentHashMap<>();
    private final Inventory.Taker ofCaller;
    private final Inventory.Taker ofWorker;
    private final Method method;

    private FirstAnswerKeys(Values values, Method method) {
        this(values, method, new Inventory.Taker(values));
    }

    FirstAnswerKeys(Values values, Method method, Inventory.Taker ofCaller) {
        this.values = values;
        this.method = method;
        this.seen = values.asSeenBy(method);
        this.asReleased = values.withReleasedConstants();
        this.ofCaller = ofCaller;
        this.ofWorker = new Inventory.Taker(seen);
    }

    public ChunkStore store() {
        return values.store;
    }

    public boolean mayHaveOldAnswers() {
        return values.mayHaveOldAnswers();
    }

    /** What a caller sends: the arguments, with the other keys that it can make without fetching any content. */
    Arguments withDetours(@Nullable Object[] arguments, Arguments encoded) {
        if (!values.mayHaveOldAnswers() && values.listedCaches().isEmpty()) {
            return encoded;
        }
        Inventory inventory = inventoryAtHand(arguments);
        List<OtherKey> keys = inventory.isComplete() ? keysOf(arguments, inventory, Set.of()) : List.of();
        return keys.isEmpty() ? encoded : Detours.write(encoded, keys, values);
    }

    Inventory inventoryAtHand(@Nullable Object[] arguments) {
        return ofCaller.of(arguments, false);
    }

    /** It fetches the content of their {@code Ref}s. */
    public Inventory inventoryOf(Received received) {
        return ofWorker.of(received.values(), true);
    }

    /** The keys that a caller has sent, for outcomes that hold none of its objects. */
    public List<OtherKey> sentWith(byte[] arguments) {
        return Detours.read(arguments, values.store).all().stream()
                .map(detour -> new OtherKey(detour.keyed(), detour.isReleased(), List.of()))
                .toList();
    }

    /**
     * Those, and then the ones that a worker's copy gives.
     *
     * @param moved fields that are known to have joined or left the list of caches
     */
    public List<OtherKey> othersOf(byte[] arguments, Received received, Inventory inventory, Set<String> moved) {
        List<OtherKey> own = keysOf(received.values(), inventory, moved);
        List<OtherKey> all = new ArrayList<>();
        for (Detours.Detour detour : Detours.read(arguments, values.store).all()) {
            OtherKey sent = detour.among(received.ownNumbers(), values);
            all.add(own.stream().filter(sent::isSameAs).findFirst().orElse(sent));
        }
        own.forEach(key -> add(all, () -> key));
        return all;
    }

    /** Why an earlier release may have saved this call's answer under a key that cannot be made any more, or else null. */
    public @Nullable String doubtAbout(Received received, Inventory inventory) {
        return values.released().doubtAbout(received.values(), inventory);
    }

    /**
     * Which constants a call was passed, where its lasting key shows only like objects.
     *
     * @param subject the same for all calls with that key, in programs that have the same constants
     */
    public record Passed(byte[] subject, byte[] constants) {}

    /** It is null unless that may show in the outcome. A result refers to its caller's own objects, but a {@code Ref} cannot. */
    public @Nullable Passed constantsIn(Received received, byte[] outcome) {
        if (Outcomes.isThrown(outcome) || Envelope.names(outcome).isEmpty()) {
            return null;
        }
        Arguments named = received.lastingNumbers().isEmpty()
                ? null
                : digestOf(writerIn(values).likenessOf(received.values()));
        if (named == null) {
            return null;
        }
        @Nullable Object[] result = {writerIn(values).readResult(outcome, received.ownNumbers())};
        return inventoryAtHand(result).holdsRefs()
                ? new Passed(bytesOf(Key.ofCall(values.constantsDigest(), received.likeness())), named.bytes())
                : null;
    }

    private List<OtherKey> keysOf(@Nullable Object[] arguments, Inventory inventory, Set<String> moved) {
        List<OtherKey> keys = new ArrayList<>();
        addReleased(keys, arguments);
        Set<Set<String>> edits = choicesOf(inventory.listedCaches());
        edits.add(moved);
        edits.remove(Set.of());
        for (Set<String> edit : edits) {
            FirstAnswerKeys then =
                    relisted.computeIfAbsent(edit, _ -> new FirstAnswerKeys(values.relisting(edit), method));
            then.addReleased(keys, arguments);
            add(keys, () -> keyOf(then.likeness(arguments, Keying.USUAL), false));
        }
        return keys;
    }

    /** The sets of these that an earlier list may have lacked. Entries are mostly added at the end. */
    private Set<Set<String>> choicesOf(List<String> listed) {
        List<String> fields = listed.stream()
                .sorted(comparingInt(field -> -values.listedCaches().indexOf(field)))
                .toList();
        Set<Set<String>> choices = new LinkedHashSet<>();
        IntStream.rangeClosed(1, fields.size()).forEach(count -> choices.add(Set.copyOf(fields.subList(0, count))));
        IntStream.range(1, 1 << Math.min(fields.size(), MOST_FIELDS_COMBINED))
                .forEach(bits -> choices.add(IntStream.range(0, MOST_FIELDS_COMBINED)
                        .filter(i -> ((bits >> i) & 1) != 0)
                        .mapToObj(fields::get)
                        .collect(Collectors.toUnmodifiableSet())));
        fields.forEach(field -> choices.add(Set.of(field)));
        return choices;
    }

    private void addReleased(List<OtherKey> keys, @Nullable Object[] arguments) {
        if (!values.mayHaveOldAnswers()) {
            return;
        }
        // The release after 0.1.0 used the current encoding where it distrusted the old one, and also merged equal
        // parts.
        for (boolean merges : List.of(false, true)) {
            add(keys, () -> released(values, arguments, merges));
            add(keys, () -> keeps(values, arguments) ? released(values.released().values, arguments, merges) : null);
        }
        // Release 0.1.0 copied some of what are constants now, and fewer functions may have read their fields.
        add(keys, () -> keeps(asReleased, arguments) ? released(asReleased.released().values, arguments, false) : null);
        add(keys, () -> keeps(seen, arguments) ? released(seen.released().values, arguments, false) : null);
    }

    private static boolean keeps(Values values, @Nullable Object[] arguments) {
        return values.released().keepsArguments(arguments);
    }

    private @Nullable OtherKey released(Values encoding, @Nullable Object[] arguments, boolean merges) {
        Arguments encoded = writerIn(encoding).encode(arguments, merges);
        encoded.awaitDurable();
        return keyOf(encoded, true);
    }

    private static @Nullable OtherKey keyOf(@Nullable Arguments encoded, boolean isReleased) {
        return encoded == null ? null : new OtherKey(encoded.bytes(), isReleased, encoded.inOrder());
    }

    private static void add(List<OtherKey> keys, Supplier<@Nullable OtherKey> maker) {
        try {
            OtherKey key = maker.get();
            if (key != null && keys.stream().noneMatch(key::isSameAs)) {
                keys.add(key);
            }
        } catch (RuntimeException _) {
            // They could not have been passed in that form, or another thread is filling one of their caches.
        }
    }

    private MethodSignature writerIn(Values encoding) {
        return writers.computeIfAbsent(encoding, _ -> MethodSignature.forKeys(encoding, method));
    }

    /** See {@link Received#likeness}. It is null if they have none. */
    @Nullable
    Arguments likeness(@Nullable Object[] arguments, Keying keying) {
        Arguments whole = writerIn(seen.keyed(keying)).likenessOf(arguments);
        // A constant may have no copy.
        return digestOf(whole != null ? whole : writerIn(values.keyed(keying)).likenessOf(arguments));
    }

    /** Whether they hold a constant that their likeness spells out, because the function cannot read its field. */
    boolean hidesConstants(Received received) {
        Arguments named = digestOf(writerIn(values).likenessOf(received.values()));
        Arguments spelled = likeness(received.values(), Keying.USUAL);
        return named != null && spelled != null && !Arrays.equals(named.bytes(), spelled.bytes());
    }

    private static @Nullable Arguments digestOf(@Nullable Arguments whole) {
        return whole == null
                ? null
                : new Arguments(bytesOf(Key.ofContent(whole.bytes())), whole.numbered, whole.proxies, List.of(), null);
    }

    static byte[] bytesOf(Key digest) {
        ByteSink out = new ByteSink(null, Envelope.VALUE, ChunkStore.MAX_BYTES);
        out.writeFixed(digest.high());
        out.writeFixed(digest.low());
        return out.finish();
    }
}
