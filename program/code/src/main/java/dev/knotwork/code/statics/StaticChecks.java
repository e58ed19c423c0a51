package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.statics.CallerFingerprints.Named;
import dev.knotwork.guard.caches.CacheSites;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.SharedCaches;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.form.Inspection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The checks of one program's static state, in one class loader. Any thread may use it.
 *
 * <p>A caller sends a {@link FingerprintText} with each routine's name. A difference on the worker refuses the call at once
 * if the field is one of {@link Foresight}'s, and is otherwise left to {@link Doubts}.
 */
public final class StaticChecks {
    /** The resource that lists the fields which count as having {@code @Cache}. */
    public static final String VOUCHED = Classes.VOUCHED;

    /** For a worker. */
    public final WorkerComparison comparison;

    private final Catalog catalog;
    private final ClassLoader loader;
    private final Exempt exempt;
    private final InitializerCycles cycles;
    private final LibraryCycles libraryCycles;
    private final boolean hasJoda;
    private final RoutineFields read;
    private final CallerFingerprints fingerprints;
    private final Map<Map.Entry<String, Scrutiny>, Named> named = new ConcurrentHashMap<>();

    /** For each function, the last set of changes that it was found not to read. */
    private final Map<Symbol, Map<String, String>> passed = new ConcurrentHashMap<>();

    /** The same for the fields that libraries' cycles spoil. */
    private final Map<Symbol, Map<Symbol, Symbol>> unspoiled = new ConcurrentHashMap<>();

    private final Set<String> safeFromOpening = ConcurrentHashMap.newKeySet();

    private final Map<String, List<Symbol>> staticTables = new ConcurrentHashMap<>();

    private final LateValues lateValues = new LateValues();
    private final LateUses lateUses;

    public StaticChecks(Catalog catalog, ClassLoader loader) {
        this.catalog = catalog;
        this.loader = loader;
        this.hasJoda = catalog.classes.isBundled(JodaZone.TYPE);
        this.exempt = catalog.analysis(Exempt.class, Exempt::new);
        LoadedEntries entries = new LoadedEntries(loader);
        this.cycles = catalog.analysis(InitializerCycles.class, _ -> new InitializerCycles(catalog, false));
        this.libraryCycles = new LibraryCycles(catalog, field -> exempt.covers(field, Scrutiny.WATCHED));
        CacheSites cacheSites = catalog.analysis(
                CacheSites.class,
                _ -> new CacheSites(
                        type -> catalog.classes.isBundled(type) ? catalog.classes.bytes(type) : null,
                        () -> catalog.authored));
        this.read = new RoutineFields(catalog, loader, exempt);
        this.lateUses = new LateUses(catalog);
        FieldDigests digester = new FieldDigests(catalog, loader, exempt, read);
        this.fingerprints = new CallerFingerprints(catalog, loader, exempt, cacheSites, read, digester, entries);
        this.comparison = new WorkerComparison(catalog, read, digester, entries);
        if (loader instanceof GuardedLoader program) {
            program.staticState().setCacheCode(cacheSites);
            program.staticState().setNamedByAuthors(exempt::isNamedByAuthors);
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
        for (Symbol field : read.readsAmong(function, changed.keySet())) {
            String place = changed.get(StaticReads.nameOf(field));
            if (place != null
                    && (read.isForeseen(function, field)
                            || !read.comparedFor(function.toString(), Scrutiny.WATCHED)
                                    .contains(read.field(field)))) {
                throw StaticRefusals.refusal(function, field, "your process has changed at " + place);
            }
        }
        passed.put(function, changed);
    }

    /** Throws if a function reads a field that workers could each give another value. */
    public void checkInitializers(Symbol function) {
        if (catalog.classes.resolve(function) == null) {
            return;
        }
        for (Symbol field : read.readsOf(function, false)) {
            Symbol early = cycles.readTooSoonFor(field).orElse(null);
            if (early != null && !exempt.covers(field, Scrutiny.WATCHED) && read.isForeseen(function, field)) {
                throw StaticRefusals.cycleRefusal(function, field, early, "Move these fields to one class.");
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
        for (Symbol field : read.readsAmong(function, names)) {
            Symbol early = spoiled.get(field);
            if (early != null && read.isForeseen(function, field)) {
                throw StaticRefusals.cycleRefusal(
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

    /** Whether a function can read a field, such as {@code com.acme.Config.rate}. */
    public boolean reads(Symbol function, String field) {
        return read.readsOf(function, false).stream().map(StaticReads::nameOf).anyMatch(field::equals);
    }

    /** Throws if a function reads a scoped value that is bound on this thread, as it would not be on the callee's. */
    public void checkUnbound(Symbol function) {
        for (Symbol symbol : read.readsOf(function, false)) {
            if (symbol.descriptor().equals(ScopedValue.class.descriptorString())
                    && read.field(symbol).hasValue()
                    && read.field(symbol).value() instanceof ScopedValue<?> scoped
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
        if (read.comparedFor(routine, Scrutiny.UNWATCHED).isEmpty()) {
            return routine;
        }
        Named now = fingerprints.fingerprint(routine, Scrutiny.UNWATCHED, Map.of(), _ -> {});
        if (!now.late().isEmpty()) {
            Symbol reader = Symbol.parse(routine);
            now.late().forEach(field -> lateUses.check(reader, field.symbol, field.hasValue()));
        }
        lateValues.note(routine, now.name(), !now.awaited().isEmpty());
        return now.name();
    }

    /** In a client that is closing: throws for {@link LateValues}. */
    public void checkLateValues() {
        lateValues.check(
                routine -> read.comparedFor(routine, Scrutiny.UNWATCHED).stream()
                        .map(field -> field.symbol)
                        .toList(),
                routine -> {
                    try {
                        return fingerprints
                                .fingerprint(routine, Scrutiny.UNWATCHED, Map.of(), _ -> {})
                                .name();
                    } catch (KnotworkException _) {
                        return routine; // That would only refuse a further call.
                    }
                },
                this::comesOf);
    }

    private boolean comesOf(Symbol late, Symbol source) {
        Symbol initializer = new Symbol(late.owner(), "<clinit>", "()V");
        return catalog.authored.contains(late.owner())
                && catalog.classes.resolve(initializer) != null
                && read.readsOf(initializer, false).contains(source);
    }

    /** No fingerprint has all of a library's state, and only its own methods are known to keep the rest sound. */
    private void checkOpenedMembers(String routine) {
        if (safeFromOpening.contains(routine)) {
            return;
        }
        Symbol reader = Symbol.parse(routine);
        String place = OpenedMembers.placeIn(catalog).orElse(null);
        if (place != null && catalog.classes.resolve(reader) != null) {
            for (Symbol field : read.readsOf(reader, true)) {
                if (!catalog.authored.contains(field.owner()) && read.isForeseen(reader, field)) {
                    throw new KnotworkException(
                            StaticRefusals.readerOf(reader) + " uses a library's static state, such as " + field.label()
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
                        : read.readsOf(Symbol.parse(routine), true).stream()
                                .filter(each -> TrustedTypes.isCache(StaticReads.nameOf(each))
                                        && !catalog.classes.vouched().contains(StaticReads.nameOf(each)))
                                .toList());
        for (Symbol table : tables) {
            // Inspecting makes the JVM print a warning, which a client with no such table is spared.
            String change = Inspection.isAvailable() && read.field(table).hasValue() ? changeIn(table) : null;
            if (change != null && read.isForeseen(Symbol.parse(routine), table)) {
                throw StaticRefusals.refusal(Symbol.parse(routine), table, "keeps a " + change);
            }
        }
    }

    private @Nullable String changeIn(Symbol table) {
        Object value = read.field(table).value();
        String chosen = StrataTables.chosenIn(table.owner().replace('/', '.'), value, exempt::isNamedByAuthors);
        return chosen != null ? chosen : exempt.tables().changeIn(value);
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
            String name = fingerprints
                    .fingerprint(
                            routine,
                            Scrutiny.RECONFIGURED,
                            changed,
                            cache -> stale.remove(KeyedCaches.entriesOf(cache)))
                    .name();
            stale.values().forEach(roots -> checkUnread(Symbol.parse(routine), roots));
            return name;
        }
        if (read.comparedFor(routine, Scrutiny.RECONFIGURED).isEmpty()) {
            return routine;
        }
        // A default may have been changed back since a supplier was filled.
        Scrutiny scrutiny =
                isReconfigured.getAsBoolean() || exempt.setsDefaults() ? Scrutiny.RECONFIGURED : Scrutiny.WATCHED;
        Named known = named.get(Map.entry(routine, scrutiny));
        if (known == null
                || known.changed() != changed
                || known.awaited().stream().anyMatch(BooleanSupplier::getAsBoolean)) {
            known = fingerprints.fingerprint(routine, scrutiny, changed, _ -> {});
            named.put(Map.entry(routine, scrutiny), known);
        }
        return known.name();
    }

    /** Throws if a function can read a field that keeps something from before a default changed. */
    private void checkUnread(Symbol function, Set<String> stale) {
        List<Symbol> found = read.readsAmong(function, stale);
        if (!found.isEmpty()) {
            throw new KnotworkException(StaticRefusals.readerOf(function) + " reads the field "
                    + found.getFirst().label() + ", which keeps what your"
                    + " process worked out before it changed a default or a property. Workers would work it out anew."
                    + " Set defaults and properties first, or empty that cache.");
        }
    }

    private void checkJodaZone(String routine) {
        if (hasJoda && JodaZone.isStale(loader)) {
            checkUnread(Symbol.parse(routine), Set.of(JodaZone.FIELD));
        }
    }
}
