package dev.knotwork.code;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.values.Key;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Gives each function of a bundle its identity. docs/reruns.md states the rules. */
final class Identities {
    private final Bundle bundle;
    private final Catalog catalog;
    private final Function<Coverage, CodeCheck.Covered> methodsOf;
    private final Map<Symbol, Key> known = new ConcurrentHashMap<>();
    private final Map<Symbol, CodeCheck.Covered> covered = new ConcurrentHashMap<>();

    /** Made again, and kept, only for a program whose libraries load an unexpected class by name. */
    private final Map<Symbol, Reach> reaches = new ConcurrentHashMap<>();

    Identities(Bundle bundle, Catalog catalog, Function<Coverage, CodeCheck.Covered> methodsOf) {
        this.methodsOf = methodsOf;
        this.bundle = bundle;
        this.catalog = catalog;
    }

    /** A function's first calls arrive together, and must share one analysis. */
    Key of(Symbol function) {
        Key identity = known.get(function);
        if (identity != null) {
            return identity;
        }
        synchronized (this) {
            return known.computeIfAbsent(function, this::analyse);
        }
    }

    private Key analyse(Symbol function) {
        Coverage coverage = new Coverage(bundle, catalog, function);
        covered.put(function, methodsOf.apply(coverage));
        return coverage.identity();
    }

    /** The methods that a function may run. */
    CodeCheck.Covered coveredBy(Symbol function) {
        of(function);
        return Objects.requireNonNull(covered.get(function));
    }

    /** The authors' functions, in order of class. */
    synchronized List<Symbol> functions() {
        return catalog.functions().stream().map(Symbol::of).toList();
    }

    /** What a function's identity covers, in words. */
    synchronized String explain(Symbol function) {
        return reachOf(function).explain();
    }

    synchronized boolean reachesFirstAnswer(Symbol function) {
        return reachOf(function).methods.values().stream().anyMatch(Classes::acceptsFirstAnswer);
    }

    private Reach reachOf(Symbol function) {
        return new Reach(catalog, List.of(Objects.requireNonNull(catalog.classes.resolve(function))));
    }

    /**
     * Whether the function that this thread works for covers a class that a library has loaded by name. The thread may
     * be a pool's, so every function that can reach the authors' methods on the stack must cover it.
     */
    boolean coversLoading(String className) {
        if (!catalog.isOwn(className) || catalog.loadableByName().contains(className)) {
            return true;
        }
        List<Reach> all = known.keySet().stream()
                .map(function -> reaches.computeIfAbsent(function, this::reachOf))
                .filter(reach -> reach.callsLibraries() || reach.coversWhole(className))
                .toList();
        if (all.stream().allMatch(reach -> reach.coversWhole(className))) {
            return true;
        }
        List<Reach> running = StackWalker.getInstance()
                .walk(frames -> frames.filter(frame -> catalog.authored.contains(ownerOf(frame)))
                        .map(frame -> all.stream()
                                .filter(reach -> reach.methods.keySet().stream()
                                        .anyMatch(method -> method.owner().equals(ownerOf(frame))
                                                && method.name().equals(frame.getMethodName())))
                                .toList())
                        .filter(found -> !found.isEmpty())
                        .reduce((inner, outer) -> {
                            List<Reach> both =
                                    inner.stream().filter(outer::contains).toList();
                            return both.isEmpty() ? inner : both;
                        }))
                .orElse(all);
        return running.stream().allMatch(reach -> reach.coversWhole(className));
    }

    private static String ownerOf(StackWalker.StackFrame frame) {
        return frame.getClassName().replace('.', '/');
    }
}
