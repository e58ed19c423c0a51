package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.values.Key;
import dev.knotwork.values.form.Inspection;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;

/**
 * The checks of one program's static state, in one class loader. Any thread may use it.
 *
 * <p>A fingerprint follows a routine's name, as in {@code name#scrutiny:fields:digests}. Both sides list the fields
 * that the routine can read, from the bundle alone. The fingerprint says which of them the caller has values for, and
 * has the digests of those values.
 */
public final class StaticChecks {
    /** The resource that lists the fields which count as having {@code @Cache}. */
    public static final String VOUCHED = Classes.VOUCHED;

    private static final char SEPARATOR = '#';

    /** Further fields share one digest, so that a name always fits a message. */
    private static final int MOST_SEPARATE = 512;

    private static final String ADVICE = " Workers do not share static state with your process, so they would not see"
            + " the change. Pass the value as an argument (in a Ref if it is large), or set it only in its class's"
            + " initializer. If it is a cache that never changes an answer, mark it @Cache, or list a library's field"
            + " in " + VOUCHED + ".";

    private static final String DIFFERS = "has another value in your process than its initializer gives it on a worker";

    private record Reader(Symbol routine, boolean inLibraries) {}

    /** A name that holds until one of these fields gets a value. */
    private record Named(String name, List<StaticField> awaited) {}

    private final Catalog catalog;
    private final ClassLoader loader;
    private final Exempt exempt;
    private final Map<Scrutiny, Contents> contents = new EnumMap<>(Scrutiny.class);
    private final Map<Symbol, StaticField> fields = new ConcurrentHashMap<>();
    private final Map<Reader, List<Symbol>> reads = new ConcurrentHashMap<>();
    private final Map<Map.Entry<String, Scrutiny>, List<StaticField>> compared = new ConcurrentHashMap<>();
    private final Map<Map.Entry<String, Scrutiny>, Named> named = new ConcurrentHashMap<>();

    /** For each function, the last set of changes that it was found not to read. */
    private final Map<Symbol, Map<String, String>> passed = new ConcurrentHashMap<>();

    /** Kept only where the barrier stops or reports every change. */
    private final Map<Map.Entry<Symbol, Scrutiny>, Key> digests = new ConcurrentHashMap<>();

    private final Set<String> verified = ConcurrentHashMap.newKeySet();

    public StaticChecks(Catalog catalog, ClassLoader loader) {
        this.catalog = catalog;
        this.loader = loader;
        this.exempt = new Exempt(catalog);
        for (Scrutiny scrutiny : Scrutiny.values()) {
            contents.put(scrutiny, new Contents(catalog, loader, exempt, scrutiny));
        }
    }

    /**
     * Throws if a function reads a field that has changed.
     *
     * @param changed the fields, such as {@code com.acme.Config.rate}, each with the place of a write
     */
    @SuppressWarnings("ReferenceEquality") // The barrier gives the same map until more has changed.
    public void checkUnchanged(Symbol function, Map<String, String> changed) {
        if (changed.isEmpty() || passed.get(function) == changed) {
            return;
        }
        List<String> inLibraries = changed.keySet().stream()
                .filter(field -> catalog.isOpaque(
                        field.substring(0, field.lastIndexOf('.')).replace('.', '/')))
                .toList();
        boolean isHidden = !inLibraries.isEmpty() && StaticReads.entersLibraryOf(inLibraries, catalog, function);
        for (Symbol field : readsOf(function, isHidden)) {
            String place = changed.get(StaticReads.nameOf(field));
            if (place != null) {
                throw refusal(function, field, "your process has changed at " + place);
            }
        }
        passed.put(function, changed);
    }

    /** Throws if a function reads a scoped value that is bound on this thread, as it would not be on the callee's. */
    public void checkUnbound(Symbol function) {
        for (Symbol symbol : readsOf(function, false)) {
            if (symbol.descriptor().equals(ScopedValue.class.descriptorString())
                    && field(symbol).hasValue()
                    && field(symbol).value() instanceof ScopedValue<?> scoped
                    && scoped.isBound()) {
                throw new KnotworkException(function.label() + " reads the field " + symbol.label()
                        + ", a scoped value that its caller has bound. Pass the value as an argument.");
            }
        }
    }

    /** In a client: a routine's name, with a fingerprint of the fields that it reads, if there are any. */
    public String withFingerprint(String routine) {
        return fingerprint(routine, Scrutiny.UNWATCHED).name;
    }

    /**
     * The same under {@code run}, for a function that has passed {@link #checkUnchanged}.
     *
     * @param isReconfigured whether {@code main} has changed a property or a default
     */
    public String withFingerprint(String routine, BooleanSupplier isReconfigured) {
        if (comparedFor(routine, Scrutiny.RECONFIGURED).isEmpty()) {
            return routine;
        }
        Scrutiny scrutiny = isReconfigured.getAsBoolean() ? Scrutiny.RECONFIGURED : Scrutiny.WATCHED;
        Named known = named.get(Map.entry(routine, scrutiny));
        if (known == null || known.awaited.stream().anyMatch(StaticField::hasValue)) {
            known = fingerprint(routine, scrutiny);
            named.put(Map.entry(routine, scrutiny), known);
        }
        return known.name;
    }

    private Named fingerprint(String routine, Scrutiny scrutiny) {
        List<StaticField> all = comparedFor(routine, scrutiny);
        List<StaticField> awaited = new ArrayList<>();
        List<Key> found = new ArrayList<>();
        BitSet present = new BitSet();
        for (int i = 0; i < all.size(); i++) {
            StaticField field = all.get(i);
            if (!Inspection.isAvailable()) {
                field.readWith(() -> PlainAccess.getter(catalog, loader, Symbol.parse(routine), field.symbol));
            }
            if (field.hasValue()) {
                present.set(i);
                found.add(digestOf(routine, field, scrutiny, scrutiny != Scrutiny.UNWATCHED));
            } else {
                awaited.add(field);
            }
        }
        if (found.isEmpty()) {
            return new Named(routine, awaited);
        }
        String which = Base64.getEncoder().encodeToString(present.toByteArray());
        return new Named(
                routine + SEPARATOR + String.join(":", scrutiny.name(), which, String.join(",", shorten(found))),
                awaited);
    }

    /** Whether a later name of a routine has all the digests of an earlier one. It has more if classes were initialized. */
    public static boolean keepsValues(String earlier, String later) {
        return earlier.equals(later)
                || digestsIn(later).entrySet().containsAll(digestsIn(earlier).entrySet());
    }

    private static Map<Integer, String> digestsIn(String routine) {
        Map<Integer, String> found = new HashMap<>();
        if (hasFingerprint(routine)) {
            String[] print = routine.substring(routine.indexOf(SEPARATOR)).split(":", -1);
            String[] texts = print[2].split(",", -1);
            BitSet.valueOf(Base64.getDecoder().decode(print[1])).stream()
                    .forEach(field -> found.put(field, texts[Math.min(found.size(), MOST_SEPARATE)]));
        }
        return found;
    }

    public static boolean hasFingerprint(String routine) {
        return routine.indexOf(SEPARATOR) >= 0;
    }

    public static String withoutFingerprint(String routine) {
        return hasFingerprint(routine) ? routine.substring(0, routine.indexOf(SEPARATOR)) : routine;
    }

    /** On a worker: throws unless the fields are as the caller's were, and returns the routine's plain name. */
    public String verify(String routine) {
        String name = withoutFingerprint(routine);
        if (!verified.contains(routine)
                && compare(name, routine.substring(name.length() + 1).split(":", -1))) {
            verified.add(routine); // Nothing here can change them.
        }
        return name;
    }

    /** Returns false if it left out a field whose class cannot be initialized here, which no function can then read. */
    private boolean compare(String routine, String[] print) {
        Symbol reader = Symbol.parse(routine);
        if (print.length != 3) {
            throw new KnotworkException(
                    readerOf(reader)
                            + " was sent by another version of Knotwork, whose static state cannot be compared. Call it again.");
        }
        Scrutiny scrutiny = Scrutiny.valueOf(print[0]);
        List<StaticField> all = comparedFor(routine, scrutiny);
        int[] present =
                BitSet.valueOf(Base64.getDecoder().decode(print[1])).stream().toArray();
        String[] theirs = print[2].split(",", -1);
        List<Key> rest = new ArrayList<>();
        boolean isComplete = true;
        for (int i = 0; i < present.length; i++) {
            StaticField field = all.get(present[i]);
            if (!field.initialize()) {
                isComplete = false;
            } else if (i >= MOST_SEPARATE) {
                rest.add(digestOf(routine, field, scrutiny, true));
            } else if (!textOf(digestOf(routine, field, scrutiny, true)).equals(theirs[i])) {
                throw refusal(reader, field.symbol, DIFFERS);
            }
        }
        if (present.length > MOST_SEPARATE && !sum(rest).equals(theirs[MOST_SEPARATE])) {
            throw new KnotworkException(readerOf(reader) + " reads one of " + present.length + " static fields, which "
                    + DIFFERS + "." + ADVICE);
        }
        return isComplete;
    }

    private Key digestOf(String routine, StaticField field, Scrutiny scrutiny, boolean isSettled) {
        Key digest = isSettled ? digests.get(Map.entry(field.symbol, scrutiny)) : null;
        if (digest != null) {
            return digest;
        }
        try {
            digest = Fingerprint.of(Objects.requireNonNull(contents.get(scrutiny)), field.value());
        } catch (Contents.Unreadable e) {
            KnotworkException refusal = refusal(
                    Symbol.parse(routine),
                    field.symbol,
                    "leads to a " + e.getMessage() + " that cannot be compared with a worker's"
                            + (Inspection.isAvailable() ? "" : " (" + PlainAccess.REMEDY + ")"));
            refusal.addSuppressed(e);
            throw refusal;
        }
        if (isSettled) {
            digests.put(Map.entry(field.symbol, scrutiny), digest);
        }
        return digest;
    }

    private static List<String> shorten(List<Key> digests) {
        List<String> texts = new ArrayList<>();
        digests.stream().limit(MOST_SEPARATE).forEach(digest -> texts.add(textOf(digest)));
        if (digests.size() > MOST_SEPARATE) {
            texts.add(sum(digests.subList(MOST_SEPARATE, digests.size())));
        }
        return texts;
    }

    private static String sum(List<Key> digests) {
        return textOf(new Digest().add(digests.toArray()).finish());
    }

    private static String textOf(Key digest) {
        return Long.toUnsignedString(digest.low(), Character.MAX_RADIX);
    }

    private List<StaticField> comparedFor(String routine, Scrutiny scrutiny) {
        return compared.computeIfAbsent(Map.entry(routine, scrutiny), _ -> {
            Symbol method = Symbol.parse(routine);
            return catalog.classes.resolve(method) == null
                    ? List.of()
                    : readsOf(method, scrutiny == Scrutiny.UNWATCHED).stream()
                            .filter(field -> !exempt.covers(field, scrutiny))
                            .map(this::field)
                            .filter(field -> scrutiny != Scrutiny.WATCHED || !field.isLazy())
                            .toList();
        });
    }

    private List<Symbol> readsOf(Symbol routine, boolean inLibraries) {
        return reads.computeIfAbsent(
                new Reader(routine, inLibraries), _ -> StaticReads.all(catalog, routine, inLibraries));
    }

    private StaticField field(Symbol symbol) {
        return fields.computeIfAbsent(symbol, _ -> new StaticField(loader, symbol, exempt.getterOf(symbol)));
    }

    private static KnotworkException refusal(Symbol function, Symbol field, String trouble) {
        return new KnotworkException(
                readerOf(function) + " reads the field " + field.label() + ", which " + trouble + "." + ADVICE);
    }

    private static String readerOf(Symbol function) {
        return function.name().startsWith("lambda$")
                ? "A lambda in " + Symbol.simple(function.owner().replaceFirst(".*/", ""))
                : function.label();
    }
}
