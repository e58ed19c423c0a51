package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.MethodModel;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the shared state that is safe on plain Java's one thread, but not on a worker's many. */
public final class Hazards {
    /**
     * @param field a static field that leads to the state; null if the code was too much to follow
     * @param kept whether the function may leave something there across a call
     */
    public record Hazard(@Nullable Symbol field, boolean kept) {}

    private final Heap heap;
    private final Map<Symbol, Visit> entries = new LinkedHashMap<>();
    private final Map<Cell, Symbol> unsafe = new HashMap<>();

    /** The classes whose initializers were not followed to the end. */
    private final Set<String> unfinished = new HashSet<>();

    /** A field that leads to unsafe state of a function which also takes a lock. */
    private @Nullable Symbol besideLock;

    public Hazards(Catalog catalog) {
        this.heap = new Heap(catalog, false);
    }

    public Optional<Hazard> of(MethodModel function) {
        if (entries.isEmpty()) {
            survey(heap.catalog.functions());
        }
        if (!entries.containsKey(Symbol.of(function))) {
            survey(List.of(function));
        }
        Visit entry = Objects.requireNonNull(entries.get(Symbol.of(function)));
        Set<Visit> visits = entry.beneath();
        if (visits.stream().anyMatch(visit -> visit.abandoned)
                || accesses(visits)
                        .anyMatch(access -> unfinished.contains(access.root().owner()))) {
            return Optional.of(new Hazard(null, true));
        }
        List<Visit.Access> touched = accesses(visits)
                .filter(access -> unsafe.containsKey(access.cell()))
                .toList();
        if (touched.isEmpty()) {
            // It takes its turn before its lock, since a body that has the turn may want that lock.
            return Optional.ofNullable(besideLock)
                    .filter(_ -> visits.stream().anyMatch(visit -> visit.waitsUnderLock))
                    .map(field -> new Hazard(field, false));
        }
        Optional<Visit.Access> kept = touched.stream()
                .filter(access -> access.use() == Visit.Use.WRITE)
                .collect(
                        Collectors.toMap(Visit.Access::cell, access -> access, (first, _) -> first, LinkedHashMap::new))
                .values()
                .stream()
                .filter(access -> new Keeping(visits, access.cell()).isIn(entry, false))
                .findFirst();
        return Optional.of(new Hazard(kept.orElse(touched.getFirst()).root(), kept.isPresent()));
    }

    /** The instructions of a branch's code that use static state which it also changes; the first, if it is too much. */
    public Set<Integer> usesIn(MethodModel branch) {
        Visit entry = heap.start(branch);
        heap.settle();
        Set<Visit> visits = entry.beneath();
        if (visits.stream().anyMatch(visit -> visit.abandoned)) {
            return Set.of(0);
        }
        Set<Cell> changed = unsafeAmong(accesses(visits).toList(), _ -> true).keySet();
        return leadingTo(entry, access -> changed.contains(access.cell()));
    }

    /**
     * The instructions of a branch's code that must wait because of a change in what it captured or was given.
     *
     * @param captured how many parameters, with a receiver, all the items share
     * @param known the instructions whose changes have been allowed for
     */
    public Set<Integer> sharedUsesIn(MethodModel branch, int captured, Set<Integer> known) {
        Visit entry = heap.startSharing(branch, captured);
        heap.settle();
        if (entry.beneath().stream().anyMatch(visit -> visit.abandoned)
                || accesses(entry.beneath())
                        .anyMatch(access -> access.key().equals(Site.ANY) && Thing.isVariable(access.root()))) {
            return Set.of(0);
        }
        Predicate<Visit.Access> changes = access -> access.use() != Visit.Use.READ && Thing.isVariable(access.root());
        Set<Cell> missed = Stream.concat(
                        entry.accesses.stream().filter(access -> !known.contains(access.at())),
                        entry.calls.stream()
                                .filter(call -> !known.contains(call.at()))
                                .flatMap(call -> accesses(call.callee().beneath())))
                .filter(changes)
                .map(Visit.Access::cell)
                .collect(Collectors.toSet());
        // The items may also be reached through what was captured, as when each body reads its neighbours.
        Set<Object> setInItems = accesses(entry.beneath())
                .filter(changes.and(access -> Thing.isItem(access.root()) && access.key() instanceof Symbol))
                .map(Visit.Access::key)
                .collect(Collectors.toSet());
        return leadingTo(
                entry,
                access -> Thing.isItem(access.root())
                        ? changes.test(access) && missed.contains(access.cell())
                        : missed.contains(access.cell()) || setInItems.contains(access.key()));
    }

    private static Set<Integer> leadingTo(Visit entry, Predicate<Visit.Access> counts) {
        return Stream.concat(
                        entry.accesses.stream().filter(counts).map(Visit.Access::at),
                        entry.calls.stream()
                                .filter(call ->
                                        accesses(call.callee().beneath()).anyMatch(counts))
                                .map(Visit.Call::at))
                .collect(Collectors.toSet());
    }

    private void survey(List<MethodModel> functions) {
        for (MethodModel function : functions) {
            if (function.code().isPresent()) {
                entries.put(Symbol.of(function), heap.start(function));
                heap.settle();
            }
        }
        heap.initializers().forEach((type, initializer) -> {
            if (initializer.beneath().stream().anyMatch(visit -> visit.abandoned)) {
                unfinished.add(type);
            }
        });
        List<List<Visit.Access>> all = entries.values().stream()
                .map(entry -> accesses(entry.beneath()).toList())
                .toList();
        Set<Cell> read = all.stream()
                .flatMap(List::stream)
                .filter(access -> access.use() == Visit.Use.READ)
                .map(Visit.Access::cell)
                .collect(Collectors.toSet());
        all.forEach(own -> unsafeAmong(own, read::contains).forEach(unsafe::putIfAbsent));
        for (Visit entry : entries.values()) {
            Set<Visit> visits = entry.beneath();
            if (visits.stream().anyMatch(visit -> visit.context.lock() != null || visit.body.takesLock())) {
                accesses(visits)
                        .filter(access -> unsafe.containsKey(access.cell()))
                        .findFirst()
                        .ifPresent(access -> besideLock = access.root());
            }
        }
    }

    /** The cells that one body changes unsafely, each with a field that leads to it. */
    private static Map<Cell, Symbol> unsafeAmong(List<Visit.Access> own, Predicate<Cell> isRead) {
        Map<Cell, Symbol> found = new HashMap<>();
        own.stream()
                .collect(Collectors.groupingBy(Visit.Access::cell))
                .forEach((cell, uses) -> uses.stream()
                        .filter(use -> isUnsafe(use, uses, isRead.test(cell)))
                        .findFirst()
                        .ifPresent(use -> found.put(cell, use.root())));
        return found;
    }

    /**
     * A lock guards a change if the function reads it under that same hold, or if the locked code has no input and so
     * can only be loading something. A cache needs only some lock.
     *
     * @param uses all that one function does with the cell
     * @param read whether any function reads it
     */
    private static boolean isUnsafe(Visit.Access change, List<Visit.Access> uses, boolean read) {
        Visit.Place lock = change.lock();
        if (change.use() == Visit.Use.READ) {
            return false;
        }
        if (lock == null) {
            return read || change.use() == Visit.Use.FILL;
        }
        return lock.method().type().parameterCount() > 0
                && uses.stream()
                        .anyMatch(use -> use.use() == Visit.Use.READ
                                && (change.use() == Visit.Use.FILL ? use.lock() == null : !lock.equals(use.lock())));
    }

    private static Stream<Visit.Access> accesses(Set<Visit> visits) {
        return visits.stream().flatMap(visit -> visit.accesses.stream());
    }
}
