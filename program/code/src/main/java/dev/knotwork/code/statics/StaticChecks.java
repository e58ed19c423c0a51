package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.guard.caches.CacheSites;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.SharedCaches;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.Key;
import dev.knotwork.values.form.Inspection;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The checks of one program's static state, in one class loader. Any thread may use it.
 *
 * <p>A fingerprint follows a routine's name, as in {@code name#scrutiny:fields:digests:strictness}. Both sides list the fields
 * that the routine can read, from the bundle alone. The fingerprint says which of them the caller has values for, and
 * has the digests of those values. A difference refuses the call at once if the field is one of {@link Foresight}'s, and
 * is otherwise left to {@link Doubts}.
 */
public final class StaticChecks {
    /** The resource that lists the fields which count as having {@code @Cache}. */
    public static final String VOUCHED = Classes.VOUCHED;

    private static final char SEPARATOR = '#';

    /** Further fields share one digest, so that a name always fits a message. */
    private static final int MOST_SEPARATE = 512;

    /** Stands for the digest of a value that has changed or cannot be read, and equals none. */
    private static final String UNKNOWN = "?";

    private static final int MOST_REMEMBERED = 1024;

    /** Follows a field's digest if memoized suppliers are filled, as in {@code digest~which~digest}. */
    static final String MEMOS = "~";

    /** Follows those if entries of loading caches count, as in {@code digest!keys!digest}. */
    static final String ENTRIES = "!";

    /** A name takes no more keys once it is this long. */
    static final int MOST_CHARS = 8192;

    private static final String STRICT = "strict";

    private static final String ADVICE = " Workers do not share static state with your process, so they would not see"
            + " the change. Pass the value as an argument (in a Ref if it is large), or set it only in its class's"
            + " initializer. If it is a cache that never changes an answer, mark it @Cache, or list a library's field"
            + " in " + VOUCHED + ".";

    private static final String DIFFERS = "has another value in your process than its initializer gives it on a worker";

    private record Reader(Symbol routine, boolean inLibraries) {}

    /** A name that holds until an awaited field, memoized supplier or cache has something new to compare, or more have changed. */
    private record Named(String name, List<BooleanSupplier> awaited, Map<String, String> changed) {}

    private final CacheSites cacheSites;
    private final Catalog catalog;
    private final ClassLoader loader;
    private final Exempt exempt;
    private final ClientChanges clientChanges;
    private final InitializerCycles cycles;
    private final LibraryCycles libraryCycles;
    private final boolean hasJoda;
    private final Map<Map.Entry<String, Scrutiny>, Contents> contents = new ConcurrentHashMap<>();
    private final Map<Symbol, StaticField> fields = new ConcurrentHashMap<>();
    private final Map<Reader, List<Symbol>> reads = new ConcurrentHashMap<>();
    private final Map<Map.Entry<String, Scrutiny>, List<StaticField>> compared = new ConcurrentHashMap<>();
    private final Map<Map.Entry<String, Scrutiny>, Named> named = new ConcurrentHashMap<>();

    /** For each function, the last set of changes that it was found not to read. */
    private final Map<Symbol, Map<String, String>> passed = new ConcurrentHashMap<>();

    /** The same for the fields that libraries' cycles spoil. */
    private final Map<Symbol, Map<Symbol, Symbol>> unspoiled = new ConcurrentHashMap<>();

    private final Set<String> safeFromOpening = ConcurrentHashMap.newKeySet();

    /** Kept only where the barrier stops or reports every change. */
    private final Map<Map.Entry<Symbol, Scrutiny>, Fingerprint.Taken> digests = new ConcurrentHashMap<>();

    private final Map<String, List<Symbol>> staticTables = new ConcurrentHashMap<>();
    private final Map<Reader, Set<Symbol>> foreseen = new ConcurrentHashMap<>();
    private final Map<Symbol, Boolean> givesFirstAnswers = new ConcurrentHashMap<>();
    private final Map<List<Object>, Doubts> doubts = new ConcurrentHashMap<>();
    private final Map<String, Optional<Doubts>> verified = new ConcurrentHashMap<>();

    private final LoadedEntries entries;
    private final LateValues lateValues = new LateValues();

    public StaticChecks(Catalog catalog, ClassLoader loader) {
        this.catalog = catalog;
        this.loader = loader;
        this.hasJoda = catalog.classes.isBundled(JodaZone.TYPE);
        this.exempt = catalog.analysis(Exempt.class, Exempt::new);
        this.clientChanges = new ClientChanges(catalog);
        this.entries = new LoadedEntries(loader);
        this.cycles = catalog.analysis(InitializerCycles.class, _ -> new InitializerCycles(catalog, false));
        this.libraryCycles = new LibraryCycles(catalog, field -> exempt.covers(field, Scrutiny.WATCHED));
        this.cacheSites = catalog.analysis(
                CacheSites.class,
                _ -> new CacheSites(
                        type -> catalog.classes.isBundled(type) ? catalog.classes.bytes(type) : null,
                        () -> catalog.authored));
        if (loader instanceof GuardedLoader program) {
            program.staticState().setCacheCode(cacheSites);
        }
    }

    /**
     * Throws if a function reads a field that has changed, unless its fingerprint leaves that to be seen.
     *
     * @param changed the fields, such as {@code com.acme.Config.rate}, each with the place of a write
     */
    @SuppressWarnings("ReferenceEquality") // The barrier gives the same map until more has changed.
    public void checkUnchanged(Symbol function, Map<String, String> changed) {
        if (changed.isEmpty() || passed.get(function) == changed) {
            return;
        }
        for (Symbol field : readsAmong(function, changed.keySet())) {
            String place = changed.get(StaticReads.nameOf(field));
            if (place != null
                    && (isForeseen(function, field)
                            || !comparedFor(function.toString(), Scrutiny.WATCHED)
                                    .contains(field(field)))) {
                throw refusal(function, field, "your process has changed at " + place);
            }
        }
        passed.put(function, changed);
    }

    /** Throws if a function reads a field that workers could each give another value. */
    public void checkInitializers(Symbol function) {
        if (catalog.classes.resolve(function) == null) {
            return;
        }
        for (Symbol field : readsOf(function, false)) {
            Symbol early = cycles.readTooSoonFor(field).orElse(null);
            if (early != null && !exempt.covers(field, Scrutiny.WATCHED) && isForeseen(function, field)) {
                throw cycleRefusal(function, field, early, "Move these fields to one class.");
            }
        }
    }

    /** The same for libraries' fields, once a body has ended on a worker, and their classes have been initialized. */
    @SuppressWarnings("ReferenceEquality") // It is the same map until there are more.
    public void checkLibraryInitializers(Symbol function, StaticState state) {
        Map<Symbol, Symbol> spoiled = libraryCycles.spoiledIn(state);
        if (spoiled.isEmpty() || unspoiled.get(function) == spoiled) {
            return;
        }
        Set<String> names = spoiled.keySet().stream().map(StaticReads::nameOf).collect(Collectors.toSet());
        for (Symbol field : readsAmong(function, names)) {
            Symbol early = spoiled.get(field);
            if (early != null && isForeseen(function, field)) {
                throw cycleRefusal(
                        function,
                        field,
                        early,
                        "Use a version of the library without that cycle. If the"
                                + " difference never changes an answer, list " + StaticReads.nameOf(field) + " in "
                                + VOUCHED + ".");
            }
        }
        unspoiled.put(function, spoiled);
    }

    private static KnotworkException cycleRefusal(Symbol function, Symbol field, Symbol early, String remedy) {
        return new KnotworkException(readerOf(function) + " reads the field " + field.label()
                + ", whose initializer can read " + early.label() + " before that is ready. Their classes"
                + " initialize each other, so the value depends on which a process uses first. " + remedy);
    }

    /** Whether a function can read a field, such as {@code com.acme.Config.rate}. */
    public boolean reads(Symbol function, String field) {
        return readsOf(function, false).stream().map(StaticReads::nameOf).anyMatch(field::equals);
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
        checkJodaZone(routine);
        checkOpenedMembers(routine);
        checkStaticTables(routine);
        if (comparedFor(routine, Scrutiny.UNWATCHED).isEmpty()) {
            return routine;
        }
        Named now = fingerprint(routine, Scrutiny.UNWATCHED, Map.of(), _ -> {});
        lateValues.note(routine, now.name, !now.awaited.isEmpty());
        return now.name;
    }

    /** In a client that is closing: throws for {@link LateValues}. */
    public void checkLateValues() {
        lateValues.check(
                routine -> comparedFor(routine, Scrutiny.UNWATCHED).stream()
                        .map(field -> field.symbol)
                        .toList(),
                routine -> {
                    try {
                        return fingerprint(routine, Scrutiny.UNWATCHED, Map.of(), _ -> {}).name;
                    } catch (KnotworkException _) {
                        return routine; // That would only refuse a further call.
                    }
                },
                (late, source) -> {
                    Symbol initializer = new Symbol(late.owner(), "<clinit>", "()V");
                    return catalog.authored.contains(late.owner())
                            && catalog.classes.resolve(initializer) != null
                            && readsOf(initializer, false).contains(source);
                });
    }

    /** No fingerprint has all of a library's state, and only its own methods are known to keep the rest sound. */
    private void checkOpenedMembers(String routine) {
        if (safeFromOpening.contains(routine)) {
            return;
        }
        Symbol reader = Symbol.parse(routine);
        String place = OpenedMembers.placeIn(catalog).orElse(null);
        if (place != null && catalog.classes.resolve(reader) != null) {
            for (Symbol field : readsOf(reader, true)) {
                if (!catalog.authored.contains(field.owner()) && isForeseen(reader, field)) {
                    throw new KnotworkException(
                            readerOf(reader) + " uses a library's static state, such as " + field.label()
                                    + ", and your code may open a library's private members, in " + place
                                    + ". Workers would not see"
                                    + " what it changes there, and a Cluster client cannot tell. Remove that code, or start the program"
                                    + " by knotwork run, which sees every change. If it never changes an answer, list its class in "
                                    + VOUCHED + ".");
                }
            }
        }
        safeFromOpening.add(routine);
    }

    /** A library's static cache is in no fingerprint. */
    private void checkStaticTables(String routine) {
        List<Symbol> tables = staticTables.computeIfAbsent(
                routine,
                _ -> catalog.classes.resolve(Symbol.parse(routine)) == null
                        ? List.of()
                        : readsOf(Symbol.parse(routine), true).stream()
                                .filter(each -> TrustedTypes.isCache(StaticReads.nameOf(each))
                                        && !catalog.classes.vouched().contains(StaticReads.nameOf(each)))
                                .toList());
        for (Symbol table : tables) {
            // Inspecting makes the JVM print a warning, which a client with no such table is spared.
            String change = Inspection.isAvailable() && field(table).hasValue()
                    ? exempt.tables().changeIn(field(table).value())
                    : null;
            if (change != null && isForeseen(Symbol.parse(routine), table)) {
                throw refusal(Symbol.parse(routine), table, "keeps a " + change);
            }
        }
    }

    /**
     * The same under {@code run}, for a function that has passed {@link #checkUnchanged}.
     *
     * @param isReconfigured whether {@code main} has changed a property or a default
     */
    @SuppressWarnings("ReferenceEquality") // The barrier gives the same map until more has changed.
    public String withFingerprint(String routine, BooleanSupplier isReconfigured, Map<String, String> changed) {
        checkJodaZone(routine);
        Map<Object, Set<String>> stale = loader instanceof GuardedLoader program
                ? SharedCaches.filledUnderOtherDefaults(program.staticState())
                : Map.of();
        if (!stale.isEmpty()) {
            String name = fingerprint(
                            routine,
                            Scrutiny.RECONFIGURED,
                            changed,
                            cache -> stale.remove(KeyedCaches.entriesOf(cache)))
                    .name;
            stale.values().forEach(roots -> checkUnread(Symbol.parse(routine), roots));
            return name;
        }
        if (comparedFor(routine, Scrutiny.RECONFIGURED).isEmpty()) {
            return routine;
        }
        // A default may have been changed back since a supplier was filled.
        Scrutiny scrutiny =
                isReconfigured.getAsBoolean() || exempt.setsDefaults() ? Scrutiny.RECONFIGURED : Scrutiny.WATCHED;
        Named known = named.get(Map.entry(routine, scrutiny));
        if (known == null
                || known.changed != changed
                || known.awaited.stream().anyMatch(BooleanSupplier::getAsBoolean)) {
            known = fingerprint(routine, scrutiny, changed, _ -> {});
            named.put(Map.entry(routine, scrutiny), known);
        }
        return known.name;
    }

    /** Throws if a function can read a field that keeps something from before a default changed. */
    private void checkUnread(Symbol function, Set<String> stale) {
        List<Symbol> read = readsAmong(function, stale);
        if (!read.isEmpty()) {
            throw new KnotworkException(
                    readerOf(function) + " reads the field " + read.getFirst().label() + ", which keeps what your"
                            + " process worked out before it changed a default or a property. Workers would work it out anew."
                            + " Set defaults and properties first, or empty that cache.");
        }
    }

    private void checkJodaZone(String routine) {
        if (hasJoda && JodaZone.isStale(loader)) {
            checkUnread(Symbol.parse(routine), Set.of(JodaZone.FIELD));
        }
    }

    /** Those of some fields, such as {@code com.acme.Config.rate}, that a function can read. */
    private List<Symbol> readsAmong(Symbol function, Set<String> names) {
        if (catalog.classes.resolve(function) == null) {
            return List.of();
        }
        List<String> inLibraries = names.stream()
                .filter(field -> catalog.isOpaque(
                        field.substring(0, field.lastIndexOf('.')).replace('.', '/')))
                .toList();
        boolean isHidden = !inLibraries.isEmpty() && StaticReads.entersLibraryOf(inLibraries, catalog, function);
        return readsOf(function, isHidden).stream()
                .filter(field -> names.contains(StaticReads.nameOf(field)))
                .toList();
    }

    /** @param whole is given each cache whose doubted entries are all named */
    private Named fingerprint(String routine, Scrutiny scrutiny, Map<String, String> changed, Consumer<Object> whole) {
        List<StaticField> all = comparedFor(routine, scrutiny);
        List<BooleanSupplier> awaited = new ArrayList<>();
        List<String> found = new ArrayList<>();
        BitSet present = new BitSet();
        int length = 0;
        for (int i = 0; i < all.size(); i++) {
            StaticField field = all.get(i);
            if (!Inspection.isAvailable()) {
                field.readWith(() -> PlainAccess.getter(catalog, loader, Symbol.parse(routine), field.symbol));
            }
            if (!changed.isEmpty() && changed.containsKey(StaticReads.nameOf(field.symbol))) {
                present.set(i);
                found.add(UNKNOWN);
            } else if (field.hasValue()) {
                present.set(i);
                boolean withMemos = scrutiny != Scrutiny.WATCHED && found.size() < MOST_SEPARATE;
                int room = found.size() < MOST_SEPARATE ? MOST_CHARS - length : 0;
                found.add(callersDigestOf(routine, field, scrutiny, withMemos, room, awaited, whole));
                length += found.getLast().length();
            } else {
                awaited.add(field::hasValue);
            }
        }
        if (found.isEmpty()) {
            return new Named(routine, awaited, changed);
        }
        String which = Base64.getEncoder().encodeToString(present.toByteArray());
        return new Named(
                routine + SEPARATOR + String.join(":", scrutiny.name(), which, String.join(",", shorten(found)), ""),
                awaited,
                changed);
    }

    /** With the suppliers and the entries that count. A cache with a doubted entry that no worker can load is refused. */
    private String callersDigestOf(
            String routine,
            StaticField field,
            Scrutiny scrutiny,
            boolean withMemos,
            int room,
            List<BooleanSupplier> awaited,
            Consumer<Object> whole) {
        BooleanSupplier isForeseen = () -> isForeseen(Symbol.parse(routine), field.symbol);
        Function<Object, Map<?, ?>> doubted = cache -> doubtedIn(cache, field.symbol, scrutiny);
        Set<Object> unnamed = Collections.newSetFromMap(new IdentityHashMap<>(2));
        Function<List<Object>, LoadedEntries.Picked> picked = caches -> entries.pick(
                isForeseen.getAsBoolean() ? caches : List.of(), doubted, room, whole.andThen(unnamed::remove));
        String digest = digestOf(
                routine,
                field,
                scrutiny,
                scrutiny != Scrutiny.UNWATCHED,
                scrutiny == Scrutiny.UNWATCHED && withMemos,
                picked,
                (memos, _) -> {
                    unnamed.addAll(memos.keyed());
                    if (scrutiny == Scrutiny.WATCHED) {
                        return new BitSet();
                    }
                    BitSet filled = memos.filled();
                    IntStream.range(0, memos.all().size())
                            .filter(each -> !filled.get(each))
                            .forEach(each ->
                                    awaited.add(() -> Memos.isFilled(memos.all().get(each))));
                    if (withMemos && isForeseen.getAsBoolean()) {
                        return filled;
                    }
                    filled.stream().mapToObj(memos.all()::get).forEach(unnamed::add);
                    return new BitSet();
                });
        if (scrutiny != Scrutiny.UNWATCHED) {
            unnamed.removeIf(Contents::isCache); // The barrier has dated their entries.
        }
        for (Object kept : unnamed) {
            if (!KeyedCaches.isOne(kept) || !doubted.apply(kept).isEmpty()) {
                if (!isForeseen.getAsBoolean()) {
                    return UNKNOWN;
                }
                throw new KnotworkException(readerOf(Symbol.parse(routine)) + " reads the field " + field.symbol.label()
                        + ", which has a cache that your process has filled. Its values may have been changed, or loaded"
                        + " otherwise than on a worker, and cannot all be compared. Empty it before the call, or mark it @Cache"
                        + " (or list a library's field in " + VOUCHED + ") if it never changes an answer.");
            }
            awaited.add(() -> !doubted.apply(kept).isEmpty());
        }
        return digest;
    }

    private Map<?, ?> doubtedIn(Object cache, Symbol field, Scrutiny scrutiny) {
        Map<?, ?> all = KeyedCaches.entriesOf(cache);
        if (scrutiny != Scrutiny.UNWATCHED) {
            return Contents.isCache(cache)
                    ? SharedCaches.loadedUnderOtherDefaults(all)
                    : !all.isEmpty() && exempt.setsDefaults() ? all : Map.of();
        }
        boolean isInDigest =
                Contents.isCache(cache) && exempt.storesIn(cache.getClass(), Classes.packageOf(field.owner()));
        return isInDigest || all.isEmpty()
                ? Map.of()
                : entries.inDoubt(
                        cache, exempt.mayFillOtherwise(cache) || cacheSites.hasFaultyLoader(StaticReads.nameOf(field)));
    }

    /** The same name, for a call that is to vouch for others. It is refused for any difference, read or not. */
    public static String strict(String routine) {
        return hasFingerprint(routine) ? routine + STRICT : routine;
    }

    /** Whether a later name of a routine has all the digests of an earlier one. It has more if classes were initialized. */
    public static boolean keepsValues(String earlier, String later) {
        return earlier.equals(later)
                || digestsIn(later).entrySet().containsAll(digestsIn(earlier).entrySet());
    }

    private static Map<Integer, String> digestsIn(String routine) {
        Map<Integer, String> found = textsIn(routine);
        found.replaceAll((_, text) -> digestIn(text));
        return found;
    }

    /** Leaves out what a field's text says of suppliers, entries and orders. */
    static String digestIn(String text) {
        return text.split("[" + MEMOS + ENTRIES + TableOrder.MARK + "]", -1)[0];
    }

    /** By the numbers of the fields that have values. */
    static Map<Integer, String> textsIn(String routine) {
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

    /**
     * On a worker: throws if a field that the routine is foreseen to read is not as the caller's was.
     *
     * @return the other fields that differ, or null if there are none
     */
    public @Nullable Doubts compare(String sent) {
        Optional<Doubts> known = verified.get(sent);
        if (known != null) {
            return known.orElse(null);
        }
        String routine = withoutFingerprint(sent);
        Symbol reader = Symbol.parse(routine);
        String[] print = sent.substring(routine.length() + 1).split(":", -1);
        if (print.length != 4) {
            throw new KnotworkException(
                    readerOf(reader)
                            + " was sent by another version of Knotwork, whose static state cannot be compared. Call it again.");
        }
        Scrutiny scrutiny = Scrutiny.valueOf(print[0]);
        List<StaticField> present = BitSet.valueOf(Base64.getDecoder().decode(print[1])).stream()
                .mapToObj(comparedFor(routine, scrutiny)::get)
                .toList();
        // No function can read a field whose class cannot be initialized here.
        String[] theirs = print[2].split(",", -1);
        List<String> ours = new ArrayList<>();
        for (StaticField field : present) {
            String their = theirs[Math.min(ours.size(), MOST_SEPARATE)];
            ours.add(
                    field.initialize()
                            ? digestOf(
                                    routine,
                                    field,
                                    scrutiny,
                                    true,
                                    their.contains(TableOrder.MARK),
                                    caches -> entries.load(caches, keysIn(their)),
                                    filledIn(their))
                            : "");
        }
        List<String> shortened = shorten(ours);
        SequencedMap<Symbol, String> refusals = new LinkedHashMap<>();
        Map<String, String> ofOrders = new HashMap<>();
        for (int i = 0; i < present.size(); i++) {
            int place = Math.min(i, MOST_SEPARATE);
            Symbol field = present.get(i).symbol;
            String their = theirs[place];
            String our = shortened.get(place);
            if (ours.get(i).isEmpty()) {
                continue;
            }
            if (!their.equals(UNKNOWN) && TableOrder.without(their).equals(TableOrder.without(our))) {
                compareOrders(
                        reader, field, TableOrder.in(their), TableOrder.in(our), print[3].equals(STRICT), ofOrders);
            } else {
                String refusal = i < MOST_SEPARATE
                        ? wording(reader, field, DIFFERS)
                        : readerOf(reader) + " reads one of " + present.size() + " static fields, which " + DIFFERS
                                + "." + ADVICE;
                if (print[3].equals(STRICT) || isForeseen(reader, field)) {
                    throw new KnotworkException(refusal);
                }
                refusals.put(field, refusal);
            }
        }
        Doubts left = refusals.isEmpty() && ofOrders.isEmpty() ? null : doubtsAbout(reader, refusals, ofOrders);
        if (!ours.contains("")) {
            if (verified.size() >= MOST_REMEMBERED) {
                verified.clear();
            }
            verified.put(sent, Optional.ofNullable(left)); // Nothing here can change them.
        }
        return left;
    }

    /**
     * Another order matters only to code that goes through the table, and the notes tell of that. A first answer has no
     * notes, and a strict call stands for others, so those are refused if the client has surely moved a key.
     */
    private void compareOrders(
            Symbol reader,
            Symbol field,
            TableOrder theirs,
            TableOrder ours,
            boolean isStrict,
            Map<String, String> ofOrders) {
        if (theirs.order().equals(ours.order())) {
            return;
        }
        String refusal =
                readerOf(reader) + " may go through a hash table in the field " + field.label() + ", whose keys are in"
                        + " another order in your process than on a worker. Your process has moved a key, or the initializer has"
                        + " filled the table from a Map.of or a Set.of. Use a TreeMap or a TreeSet, or pass the table as an argument.";
        if ((isStrict || givesFirstAnswers(reader)) && !theirs.changes().equals(ours.changes())) {
            throw new KnotworkException(refusal);
        }
        TableOrder.notesOf(Objects.requireNonNull(digests.get(Map.entry(field, Scrutiny.UNWATCHED)))
                        .tables())
                .forEach(note -> ofOrders.put(note, refusal));
    }

    /** A counter gives each call another name, and the same doubts. */
    private Doubts doubtsAbout(Symbol reader, SequencedMap<Symbol, String> refusals, Map<String, String> ofOrders) {
        return doubts.computeIfAbsent(
                List.of(reader, refusals, ofOrders), _ -> new Doubts(catalog, reader, refusals, ofOrders));
    }

    private boolean givesFirstAnswers(Symbol routine) {
        return givesFirstAnswers.computeIfAbsent(
                routine,
                _ -> StaticReads.reachOf(catalog, routine).methods.values().stream()
                        .anyMatch(Classes::acceptsFirstAnswer));
    }

    /** A first answer is kept for good, and may be older than the notes, so there whatever could be read counts. */
    private boolean isForeseen(Symbol routine, Symbol field) {
        return givesFirstAnswers(routine)
                || foreseenFor(routine, false).contains(field)
                || (catalog.isOpaque(field.owner())
                        && foreseenFor(routine, true).contains(field));
    }

    private Set<Symbol> foreseenFor(Symbol routine, boolean inLibraries) {
        return foreseen.computeIfAbsent(
                new Reader(routine, inLibraries),
                reader -> Set.copyOf(catalog.kept(
                        "foreseen statics of " + reader,
                        () -> StaticReads.from(
                                catalog,
                                List.of(Objects.requireNonNull(catalog.classes.resolve(routine))),
                                false,
                                inLibraries))));
    }

    /**
     * @param withOrder whether to add the {@link TableOrder}
     * @param filled picks the memoized suppliers whose values count, given some and the number of the first
     */
    private String digestOf(
            String routine,
            StaticField field,
            Scrutiny scrutiny,
            boolean isSettled,
            boolean withOrder,
            Function<List<Object>, LoadedEntries.Picked> picked,
            BiFunction<Memos, Integer, BitSet> filled) {
        Contents reader = contents.computeIfAbsent(
                Map.entry(Classes.packageOf(field.symbol.owner()), scrutiny),
                home -> new Contents(
                        catalog,
                        loader,
                        exempt,
                        scrutiny,
                        home.getKey(),
                        scrutiny == Scrutiny.UNWATCHED ? clientChanges : null));
        try {
            Fingerprint.Taken taken = digests.get(Map.entry(field.symbol, scrutiny));
            if (taken == null) {
                taken = Fingerprint.of(reader, field.value());
                if (isSettled) {
                    digests.put(Map.entry(field.symbol, scrutiny), taken);
                }
            }
            List<Object> caches = taken.memos().caches();
            return textOf(taken.digest())
                    + (withOrder ? TableOrder.textOf(taken) : "")
                    + digestOfValues(reader, taken.memos(), filled)
                    + (caches.isEmpty() ? "" : digestOfEntries(reader, picked.apply(caches)));
        } catch (Contents.Unreadable e) {
            if (!isForeseen(Symbol.parse(routine), field.symbol)) {
                return UNKNOWN;
            }
            KnotworkException refusal = refusal(
                    Symbol.parse(routine),
                    field.symbol,
                    "leads to a " + e.getMessage() + " that cannot be compared with a worker's"
                            + (Inspection.isAvailable() ? "" : " (" + PlainAccess.REMEDY + ")"));
            refusal.addSuppressed(e);
            throw refusal;
        }
    }

    static String digestOfEntries(Contents reader, LoadedEntries.Picked picked) {
        if (picked.keys().isEmpty()) {
            return "";
        }
        Fingerprint.Taken values = Fingerprint.of(reader, picked.values());
        // What these keep is in no digest.
        Stream.concat(values.memos().all().stream(), values.memos().keyed().stream())
                .findFirst()
                .ifPresent(inner -> {
                    throw new Contents.Unreadable(inner.getClass(), null);
                });
        return ENTRIES + picked.keys() + ENTRIES + textOf(values.digest());
    }

    /** The keys whose entries a caller's digest covers. */
    static String keysIn(String sent) {
        String[] parts = sent.split(ENTRIES, -1);
        return parts.length > 1 ? parts[1] : "";
    }

    /** Picks the suppliers whose values it covers. */
    static BiFunction<Memos, Integer, BitSet> filledIn(String sent) {
        String[] parts = sent.split(ENTRIES, -1)[0].split(MEMOS, -1);
        BitSet filled = BitSet.valueOf(Base64.getDecoder().decode(parts.length > 1 ? parts[1] : ""));
        return (memos, first) -> filled.get(first, first + memos.all().size());
    }

    /** The values may hold further suppliers, which are numbered after those that lead to them. */
    static String digestOfValues(Contents reader, Memos outermost, BiFunction<Memos, Integer, BitSet> filled) {
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        BitSet all = new BitSet();
        Key digest = null;
        for (Memos memos = outermost; !memos.all().isEmpty() || !memos.keyed().isEmpty(); ) {
            int first = seen.size();
            seen.addAll(memos.all());
            BitSet which = filled.apply(memos, first);
            if (which.isEmpty()) {
                break;
            }
            which.stream().forEach(each -> all.set(first + each));
            Fingerprint.Taken values = Fingerprint.of(reader, memos.values(which));
            digest = digest == null
                    ? values.digest()
                    : new Digest().add(textOf(digest), textOf(values.digest())).finish();
            memos = new Memos(
                    values.memos().all().stream()
                            .filter(each -> !seen.contains(each))
                            .toList(),
                    values.memos().keyed());
        }
        return digest == null
                ? ""
                : MEMOS + Base64.getEncoder().encodeToString(all.toByteArray()) + MEMOS + textOf(digest);
    }

    private static List<String> shorten(List<String> digests) {
        if (digests.size() <= MOST_SEPARATE) {
            return digests;
        }
        List<String> texts = new ArrayList<>(digests.subList(0, MOST_SEPARATE));
        List<String> rest = digests.subList(MOST_SEPARATE, digests.size());
        texts.add(
                rest.contains(UNKNOWN)
                        ? UNKNOWN
                        : textOf(new Digest().add(rest.toArray()).finish()));
        return texts;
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
        return new KnotworkException(wording(function, field, trouble));
    }

    private static String wording(Symbol function, Symbol field, String trouble) {
        return readerOf(function) + " reads the field " + field.label() + ", which " + trouble + "." + ADVICE;
    }

    private static String readerOf(Symbol function) {
        return function.name().startsWith("lambda$")
                ? "A lambda in " + Symbol.simple(function.owner().replaceFirst(".*/", ""))
                : function.label();
    }
}
