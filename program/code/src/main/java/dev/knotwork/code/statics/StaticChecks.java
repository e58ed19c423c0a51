package dev.knotwork.code.statics;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The checks of one program's static state, in one class loader. Any thread may use it. */
public final class StaticChecks {
    /** The resource that lists the fields which count as having {@code @Cache}. */
    public static final String VOUCHED = Classes.VOUCHED;

    /** It comes between a routine's name and a list such as {@code com/acme/Model.rate=3fk2,com/acme/Model.TABLE=9x}. */
    private static final char SEPARATOR = '#';

    /** It begins a fingerprint that takes in all that may be state, and not only what is known to be. */
    private static final String THOROUGH = "*";

    /** It stands for a value that may have been replaced by one that looks the same, and so it matches nothing. */
    private static final String UNREADABLE = "?";

    private static final String ADVICE = " Workers do not share static state with your process, so they would not see"
            + " the change. Pass the value as an argument (in a Ref if it is large), or set it only in its class's"
            + " initializer. If it is a cache that never changes an answer, mark it @Cache.";

    private final Catalog catalog;
    private final ClassLoader loader;
    private final Map<Map.Entry<Symbol, List<String>>, List<Symbol>> reads = new ConcurrentHashMap<>();

    /** For each function, the last set of changes that it was found not to read. */
    private final Map<Symbol, Map<String, String>> passed = new ConcurrentHashMap<>();

    private final Map<String, List<Symbol>> compared = new ConcurrentHashMap<>();
    private final Set<String> verified = ConcurrentHashMap.newKeySet();
    private volatile @Nullable Set<Symbol> settable;

    private volatile @Nullable LibraryFields libraryFields;

    public StaticChecks(Catalog catalog, ClassLoader loader) {
        this.catalog = catalog;
        this.loader = loader;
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
        for (Symbol field : readsOf(function, inLibraries)) {
            String place = changed.get(StaticReads.nameOf(field));
            if (place != null) {
                throw refusal(function, field, "your process has changed at " + place);
            }
        }
        passed.put(function, changed);
    }

    /** Throws if a function reads a scoped value that is bound on this thread, as it would not be on the callee's. */
    public void checkUnbound(Symbol function) {
        for (Symbol field : readsOf(function, List.of())) {
            if (field.descriptor().equals(ScopedValue.class.descriptorString())
                    && Fingerprint.valueOf(loader, field).orElse(null) instanceof ScopedValue<?> scoped
                    && scoped.isBound()) {
                throw new KnotworkException(function.label() + " reads the field " + field.label()
                        + ", a scoped value that its caller has bound. Pass the value as an argument.");
            }
        }
    }

    private List<Symbol> readsOf(Symbol function, List<String> inLibraries) {
        return reads.computeIfAbsent(
                Map.entry(function, inLibraries), _ -> StaticReads.including(inLibraries, catalog, function));
    }

    /** In a client: a routine's name, followed by fingerprints of the fields that it reads, if there are any. */
    public String withFingerprint(String routine) {
        List<Symbol> fields = comparedFor(routine);
        if (fields.isEmpty()) {
            return routine;
        }
        StringJoiner prints = new StringJoiner(",", routine + SEPARATOR, "").setEmptyValue(routine);
        for (Symbol field : fields) {
            CallerEffects effects = libraryFields().effects;
            String print = fingerprint(field, effects.touches(field), effects.assigned.contains(field));
            if (!print.isEmpty()) {
                prints.add(field.owner() + "." + field.name() + "=" + print);
            }
        }
        return prints.toString();
    }

    public static boolean hasFingerprint(String routine) {
        return routine.indexOf(SEPARATOR) >= 0;
    }

    /** On a worker: throws unless the fields are as the client's were, and returns the routine's plain name. */
    public String verify(String routine) {
        if (!verified.contains(routine)) {
            compare(routine, "has another value in your process than its initializer gives it");
            verified.add(routine); // Nothing here can change them.
        }
        return withoutFingerprint(routine);
    }

    public static String withoutFingerprint(String routine) {
        return hasFingerprint(routine) ? routine.substring(0, routine.indexOf(SEPARATOR)) : routine;
    }

    /** In a client: throws unless the fields are still as {@link #withFingerprint} found them. */
    public void checkStillMatches(String routine) {
        if (hasFingerprint(routine)) {
            compare(routine, "your process changed during the map");
        }
    }

    private void compare(String routine, String trouble) {
        String name = routine.substring(0, routine.indexOf(SEPARATOR));
        for (String entry : routine.substring(name.length() + 1).split(",", -1)) {
            int dot = entry.indexOf('.');
            int equals = entry.lastIndexOf('=');
            Symbol field = new Symbol(entry.substring(0, dot), entry.substring(dot + 1, equals), "");
            String ours = fingerprint(field, entry.startsWith(THOROUGH, equals + 1), false);
            if (entry.endsWith(UNREADABLE)) {
                throw refusal(
                        Symbol.parse(name),
                        field,
                        "your process can assign, and whose value cannot be compared with a worker's");
            }
            if (!ours.isEmpty() && !ours.equals(entry.substring(equals + 1))) {
                throw refusal(Symbol.parse(name), field, trouble);
            }
        }
    }

    /** @param mayBeReplaced whether the caller's code assigns the field */
    private String fingerprint(Symbol field, boolean thorough, boolean mayBeReplaced) {
        Contents contents = new Contents(
                type -> catalog.authored.contains(type.getName().replace('.', '/')), this::libraryFields, thorough);
        return Fingerprint.valueOf(loader, field)
                .map(new Fingerprint(contents)::of)
                .map(print -> mayBeReplaced && contents.metUnreadable ? UNREADABLE : print)
                .map(print -> thorough ? THOROUGH + print : print)
                .orElse("");
    }

    private LibraryFields libraryFields() {
        LibraryFields known = libraryFields;
        if (known == null) {
            known = new LibraryFields(catalog);
            libraryFields = known;
        }
        return known;
    }

    private List<Symbol> comparedFor(String routine) {
        return compared.computeIfAbsent(routine, _ -> {
            Set<Symbol> candidates = settable();
            Symbol method = Symbol.parse(routine);
            return candidates.isEmpty() || catalog.classes.resolve(method) == null
                    ? List.of()
                    : StaticReads.including(
                                    candidates.stream().map(StaticReads::nameOf).toList(), catalog, method)
                            .stream()
                            .filter(candidates::contains)
                            .toList();
        });
    }

    /**
     * The fields that the authors' code names, itself or in a library's setter that it calls, and those that its
     * {@link CallerEffects commands} change. The rest of a library's
     * fields are mostly caches, which differ between any two processes.
     */
    private Set<Symbol> settable() {
        Set<Symbol> known = settable;
        if (known == null) {
            known = new HashSet<>();
            for (String type : catalog.authored) {
                for (MethodModel method : catalog.classes.methods(type)) {
                    StaticReads.addNamedBy(catalog, method, known);
                    for (Symbol call : catalog.facts(method).direct) {
                        MethodModel setter = call.descriptor().endsWith(")V") && catalog.classes.isBundled(call.owner())
                                ? catalog.classes.resolve(call)
                                : null;
                        if (setter != null && setter.flags().has(AccessFlag.STATIC)) {
                            StaticReads.addNamedBy(catalog, setter, known);
                        }
                    }
                }
            }
            known.addAll(libraryFields().effects.changedStatics);
            List<String> vouched = catalog.classes.listedIn(VOUCHED);
            known.removeIf(field -> vouched.contains(StaticReads.nameOf(field)));
            settable = known;
        }
        return known;
    }

    private static KnotworkException refusal(Symbol function, Symbol field, String trouble) {
        String reader = function.name().startsWith("lambda$")
                ? "A lambda in " + Symbol.simple(function.owner().replaceFirst(".*/", ""))
                : function.label();
        return new KnotworkException(
                reader + " reads the field " + field.label() + ", which " + trouble + "." + ADVICE);
    }
}
