package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Origin;
import dev.knotwork.code.flow.Summaries;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the static state that a function depends on: what it reads, with all that it calls, and no function changes. */
public final class Footprints {
    /** A change in this field, or else in the content, of an object of this type that a static field leads to. */
    record Change(Symbol root, String type, Object key) {}

    /** It is empty if there was too much code to follow. */
    public static final class Footprint {
        /** The fields that its code names, other than to initialize their own class. */
        private final Set<Symbol> named = new HashSet<>();

        /** Those of them that an initializer names. What that reads is not followed, so any field that is reached counts. */
        private final Set<Symbol> namedEarly = new HashSet<>();

        private final Set<Symbol> reached = new HashSet<>();
        private final Set<Object> read = new HashSet<>();
        private final Set<Object> set = new HashSet<>();
        private final Set<Symbol> filledRoots = new HashSet<>();
        private final Set<Change> filled = new HashSet<>();

        public boolean names(Symbol field) {
            return named.contains(field);
        }

        public boolean dependsOn(Symbol root, Symbol field) {
            return names(root)
                    && !set.contains(field)
                    && (read.contains(field) || (namedEarly.contains(root) && reached.contains(field)));
        }

        /** Whether functions set or remove a thread-local under this field. */
        public boolean rebinds(Symbol root) {
            return filled.stream().anyMatch(change -> change.root.equals(root) && change.type.endsWith("ThreadLocal"));
        }

        /** A change may be made through a view, so its type tells only arrays and maps from the rest. */
        public boolean changesContent(Symbol root, boolean isArray, boolean isMap) {
            return filled.stream()
                    .anyMatch(change -> change.root.equals(root)
                            && (change.type.matches("java/(lang/Object|nio/.*)")
                                    || (change.type.startsWith("[") == isArray
                                            && (isMap || !change.type.endsWith("Map")))));
        }
    }

    private final Catalog catalog;
    private final Map<Symbol, Footprint> known = new HashMap<>();
    private final Map<Symbol, Visit> entries = new HashMap<>();
    private @Nullable Heap heap;

    public Footprints(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Whether objects of this class lead to nothing that changes. */
    public static boolean isInert(String type) {
        return type.startsWith("java/") && Heap.INERT.matcher(type).matches();
    }

    public synchronized Footprint of(Symbol function) {
        return known.computeIfAbsent(function, this::find);
    }

    /**
     * A static field under which a method surely changes something that the function depends on. Under one that functions
     * fill too, only other code than theirs counts, and none if it is a thread-local, which is then scratch state.
     *
     * @param watched whether a {@code StaticWatch} sees to the rest, so that only those that functions fill are wanted
     */
    public synchronized Optional<Symbol> changedBy(Symbol method, Symbol function, boolean watched) {
        Footprint footprint = of(function);
        Set<Cell> read = functions(function).stream()
                .flatMap(each -> visits(each).stream())
                .flatMap(visit -> visit.accesses.stream())
                .filter(access -> access.use() == Visit.Use.READ)
                .map(Visit.Access::cell)
                .collect(Collectors.toSet());
        return visits(method).stream()
                .filter(visit -> !visit.abandoned)
                .flatMap(visit -> visit.accesses.stream()
                        .filter(access -> footprint.filledRoots.contains(access.root())
                                ? !footprint.reached.contains(visit.context.method())
                                        && !Summaries.isThreadLocal(new Origin.Field(access.root()))
                                : !watched))
                .filter(access -> access.sure() && access.use() != Visit.Use.READ && read.contains(access.cell()))
                .filter(access -> access.key() instanceof Symbol field
                        ? footprint.dependsOn(access.root(), field)
                        : footprint.names(access.root()))
                .map(Visit.Access::root)
                .findFirst();
    }

    private Footprint find(Symbol function) {
        Footprint footprint = new Footprint();
        Reach reach = new Reach(catalog, List.of(resolve(function)));
        for (Symbol each : functions(function)) {
            boolean reached = reach.methods.containsKey(each);
            for (Visit visit : visits(each)) {
                if (visit.abandoned && reached) {
                    return new Footprint();
                }
                for (Change change : visit.changes) {
                    footprint.set.add(change.key);
                    footprint.filledRoots.add(change.root);
                    if (!(change.key instanceof Symbol)) {
                        footprint.filled.add(change);
                    }
                }
                if (reached) {
                    visit.accesses.forEach(access -> footprint.read.add(access.key()));
                }
            }
        }
        footprint.reached.addAll(reach.fields);
        footprint.reached.addAll(reach.methods.keySet());
        Set<Symbol> late = reach.afterInitialization();
        reach.methods.forEach((name, method) -> {
            for (Symbol reference : catalog.facts(method).fields) {
                FieldModel field = catalog.classes.resolveField(reference);
                if (field != null && late.contains(name)) {
                    footprint.named.add(Symbol.of(field));
                } else if (field != null && !Symbol.of(field).owner().equals(name.owner())) {
                    footprint.namedEarly.add(Symbol.of(field));
                }
            }
        });
        footprint.named.addAll(footprint.namedEarly);
        return footprint;
    }

    /** All that run on workers, with this one, which may be a client's lambda. Each may show where another's objects go. */
    private List<Symbol> functions(Symbol function) {
        List<Symbol> all = Stream.concat(
                        catalog.functions().stream()
                                .filter(each -> each.code().isPresent())
                                .map(Symbol::of),
                        Stream.of(function))
                .toList();
        all.forEach(this::visits);
        return all;
    }

    private Set<Visit> visits(Symbol method) {
        return entries.computeIfAbsent(method, _ -> {
                    heap = heap == null ? new Heap(catalog, true) : heap;
                    Visit entry = heap.start(resolve(method));
                    heap.settle();
                    return entry;
                })
                .beneath();
    }

    private MethodModel resolve(Symbol method) {
        return Objects.requireNonNull(catalog.classes.resolve(method));
    }
}
