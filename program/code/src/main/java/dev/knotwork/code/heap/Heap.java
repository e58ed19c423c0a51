package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.LibraryCalls;
import dev.knotwork.code.flow.Operands;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the authors' initializers and functions on {@link Thing}s, until no cell gains one. */
final class Heap {
    /** Objects of these types lead to nothing that changes. */
    static final Pattern INERT = Pattern.compile(".|java/(math|time)/.*|java/util/(UUID|Locale|Currency)"
            + "|java/lang/(String|Class|Number|Double|Float|Long|Integer|Short|Byte|Character|Boolean)");

    /** A method is followed apart for this many callers, and once for the rest. */
    private static final int MOST_CALLERS = 8;

    /** A few seconds of {@link #work} for one function. */
    private static final long BUDGET = 30_000_000;

    private static final int WORK_OF_A_CALL = 50;

    final Catalog catalog;
    final Classes classes;
    final LibraryCalls libraries;

    /** Whether all the code shares a thread-local's content, as it does in plain Java. */
    final boolean oneThread;

    final Site statics = new Site("", false, null);

    private final Map<Symbol, Body> bodies = new HashMap<>();
    private final Map<Visit.Context, Visit> visits = new LinkedHashMap<>();
    private final Map<String, Boolean> inert = new HashMap<>();
    private final Map<Symbol, Optional<MethodModel>> methods = new HashMap<>();
    private final Map<String, List<String>> kinds = new HashMap<>();
    private final Map<String, List<MethodModel>> overrides = new HashMap<>();
    private final Set<String> initialized = new HashSet<>();
    private final Map<Visit.Context, Integer> callers = new HashMap<>();
    private final Map<String, Visit> initializers = new HashMap<>();
    private final SequencedSet<Visit> open = new LinkedHashSet<>();

    /** How many things have been handled. It stands in for time, so that every worker gets as far. */
    long work;

    private long budget = BUDGET;
    private long limit;

    Heap(Catalog catalog, boolean oneThread) {
        this.oneThread = oneThread;
        this.catalog = catalog;
        this.classes = catalog.classes;
        this.libraries = new LibraryCalls(catalog);
    }

    void initialize(String type) {
        if (catalog.authored.contains(type) && initialized.add(type)) {
            classes.ancestors(type).forEach(this::initialize);
            MethodModel initializer = classes.declared(type, ConstantDescs.CLASS_INIT_NAME, "()V");
            if (initializer != null) {
                initializers.put(type, start(initializer));
            }
        }
    }

    /** Has a method be called from outside, with arguments of which only the types are known. */
    Visit start(MethodModel method) {
        return start(method, List.of());
    }

    /** Starts a branch's code, whose arguments are shared. The first so many are captured, and the rest is its item. */
    Visit startSharing(MethodModel branch, int captured) {
        return start(
                branch,
                IntStream.range(0, parameters(branch).size())
                        .mapToObj(i ->
                                Optional.of(Thing.variable(Symbol.of(branch).owner(), i >= captured)))
                        .toList());
    }

    private Visit start(MethodModel method, List<Optional<Symbol>> roots) {
        Symbol name = Symbol.of(method);
        boolean initializing = name.name().equals(ConstantDescs.CLASS_INIT_NAME);
        Visit.Place entry = new Visit.Place(name, -1);
        Visit.Place lock = method.flags().has(AccessFlag.SYNCHRONIZED) ? entry : null;
        Visit visit = visit(method, new Visit.Context(name, entry, initializing, lock, roots));
        List<String> types = parameters(method);
        for (int i = 0; i < types.size(); i++) {
            int source = Operands.parameter(i);
            Symbol root = roots.isEmpty() ? null : roots.get(i).orElseThrow();
            add(
                    visit.value(source),
                    unknown(visit.site(source, name, true, null), types.get(i)).stream()
                            .map(thing -> thing.reachedFrom(root))
                            .toList());
        }
        return visit;
    }

    Visit visit(MethodModel method, Visit.Context exact) {
        work += WORK_OF_A_CALL;
        initialize(exact.method().owner());
        Visit.Context general = exact.withoutCaller();
        Visit.Context context =
                visits.containsKey(exact) || callers.merge(general, 1, Integer::sum) <= MOST_CALLERS ? exact : general;
        return visits.computeIfAbsent(context, _ -> {
            Visit visit = new Visit(context, bodies.computeIfAbsent(context.method(), _ -> new Body(method)));
            add(
                    visit.value(Operands.CAUGHT),
                    unknown(visit.site(Operands.CAUGHT, context.method(), true, null), Thing.THROWABLE));
            open.add(visit);
            return visit;
        });
    }

    /** Gives up on what is still open when the budget is spent, and then allows the next function less. */
    void settle() {
        limit = work + budget;
        while (!open.isEmpty() && !isSpent()) {
            Visit visit = open.removeFirst();
            if (!visit.abandoned) {
                new Pass(this, visit).run();
            }
        }
        if (!open.isEmpty()) {
            open.forEach(visit -> visit.abandoned = true);
            open.clear();
            budget = Math.max(budget / 2, BUDGET / 32);
        }
    }

    boolean isSpent() {
        return work >= limit;
    }

    /** The initializers that were started, by class. */
    Map<String, Visit> initializers() {
        return initializers;
    }

    void add(Cell cell, Collection<Thing> things) {
        work += 1 + things.size();
        if (cell.things.addAll(things)) {
            open.addAll(cell.readers);
        }
    }

    void runAgain(Visit visit) {
        open.add(visit);
    }

    Set<Thing> unknown(Site site, String type) {
        return isInert(type) ? Set.of() : Set.of(new Thing(site, type, false, null));
    }

    private boolean isInert(String type) {
        return inert.computeIfAbsent(type, INERT.asMatchPredicate()::test);
    }

    /** Those of the things that can have this type. */
    Set<Thing> cast(Collection<Thing> things, String type) {
        work += 1 + things.size();
        Set<Thing> passed = new LinkedHashSet<>();
        for (Thing thing : isInert(type) ? Set.<Thing>of() : things) {
            if (isA(thing.type(), type)) {
                passed.add(thing);
            } else if (!thing.exact() && (isA(type, thing.type()) || mayBeBoth(thing.type(), type))) {
                passed.add(thing.seenAs(type));
            }
        }
        return passed;
    }

    private boolean mayBeBoth(String one, String other) {
        return classes.isBundled(one) && kindsOf(one).stream().anyMatch(kind -> isA(kind, other));
    }

    boolean isA(String type, String bound) {
        if (bound.equals(Thing.OBJECT) || type.equals(bound)) {
            return true;
        }
        return type.startsWith("[")
                ? bound.startsWith("[") && type.length() > 2 && bound.length() > 2
                : classes.ancestors(type).contains(bound);
    }

    /** The authors' types that are or extend this one. */
    List<String> kindsOf(String type) {
        return kinds.computeIfAbsent(
                type,
                _ -> catalog.authored.stream()
                        .filter(kind -> classes.ancestors(kind).contains(type))
                        .toList());
    }

    /** What a call runs on an object of exactly this class, which prefers a default method to an abstract one. */
    @Nullable
    MethodModel resolve(Symbol method) {
        return methods.computeIfAbsent(method, _ -> {
                    List<MethodModel> all = classes.declarations(method.owner(), method);
                    return all.stream()
                            .filter(found -> found.code().isPresent())
                            .findFirst()
                            .or(() -> all.stream().findFirst());
                })
                .orElse(null);
    }

    /** The authors' methods that others' code can call on an object of this type. */
    List<MethodModel> overrides(String type, boolean exact) {
        if (!exact) {
            return kindsOf(type).stream()
                    .flatMap(kind -> overrides(kind, true).stream())
                    .distinct()
                    .toList();
        }
        return overrides.computeIfAbsent(
                type,
                _ -> classes.ancestors(type).stream()
                        .filter(ancestor -> !catalog.authored.contains(ancestor))
                        .flatMap(ancestor -> classes.methods(ancestor).stream())
                        .map(Symbol::of)
                        .filter(method -> !method.name().startsWith("<"))
                        .flatMap(method ->
                                Stream.ofNullable(resolve(new Symbol(type, method.name(), method.descriptor()))))
                        .filter(method -> isAuthored(method)
                                && method.code().isPresent()
                                && !method.flags().has(AccessFlag.STATIC))
                        .distinct()
                        .toList());
    }

    /** The instance fields of one of the authors' classes. */
    List<Symbol> fieldsOf(String type) {
        return classes.ancestors(type).stream()
                .filter(catalog.authored::contains)
                .flatMap(owner -> Objects.requireNonNull(classes.model(owner)).fields().stream())
                .filter(field -> !field.flags().has(AccessFlag.STATIC))
                .map(Symbol::of)
                .toList();
    }

    boolean isAuthored(MethodModel method) {
        return catalog.authored.contains(Symbol.of(method).owner());
    }

    /** The types of a method's parameters, with its receiver's first. */
    static List<String> parameters(MethodModel method) {
        return Symbol.of(method).parameters(method.flags().has(AccessFlag.STATIC));
    }
}
