package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Listing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** One search for code that changes a cell, then waits for a call, and then reads the cell. */
final class Keeping {
    private record Entered(Visit visit, boolean filled) {}

    private final Cell cell;
    private final Map<Visit, List<Visit>> callers = new HashMap<>();
    private final Set<Visit> writers;
    private final Set<Visit> readers;
    private final Set<Visit> waiters;
    private final Set<Entered> entered = new HashSet<>();

    Keeping(Set<Visit> visits, Cell cell) {
        this.cell = cell;
        visits.forEach(visit -> visit.calls.forEach(call ->
                callers.computeIfAbsent(call.callee(), _ -> new ArrayList<>()).add(visit)));
        this.writers = above(visits, visit -> !uses(visit, Visit.Use.WRITE).isEmpty());
        this.readers = above(visits, visit -> !uses(visit, Visit.Use.READ).isEmpty());
        this.waiters = above(visits, visit -> !visit.waits.isEmpty());
    }

    /** @param filled whether its caller may have changed the cell already */
    boolean isIn(Visit visit, boolean filled) {
        if (!waiters.contains(visit) || !readers.contains(visit) || !entered.add(new Entered(visit, filled))) {
            return false;
        }
        Listing code = visit.body.code;
        Set<Integer> own = uses(visit, Visit.Use.WRITE);
        Set<Integer> changes = withCalls(own, visit, writers);
        Set<Integer> reads = withCalls(uses(visit, Visit.Use.READ), visit, readers);
        Set<Integer> afterChange = new HashSet<>();
        changes.forEach(at -> afterChange.addAll(code.following(at, -1)));
        for (int at : withCalls(visit.waits, visit, waiters)) {
            boolean full = filled || afterChange.contains(at);
            if ((full || changes.contains(at)) && !Collections.disjoint(code.following(at, -1), reads)) {
                return true;
            }
            for (Visit.Call call : visit.calls) {
                // One call can do all three, as a solver does with a function that waits.
                boolean repeats = call.back()
                        && waiters.contains(call.callee())
                        && (own.contains(at) || (full && reads.contains(at)));
                if (call.at() == at && (repeats || isIn(call.callee(), full))) {
                    return true;
                }
            }
        }
        return false;
    }

    private Set<Integer> uses(Visit visit, Visit.Use use) {
        return visit.accesses.stream()
                .filter(access -> access.cell() == cell && access.use() == use)
                .map(Visit.Access::at)
                .collect(Collectors.toSet());
    }

    private static Set<Integer> withCalls(Set<Integer> own, Visit visit, Set<Visit> callees) {
        Set<Integer> all = new HashSet<>(own);
        visit.calls.stream().filter(call -> callees.contains(call.callee())).forEach(call -> all.add(call.at()));
        return all;
    }

    /** The visits that pass a test, and all that lead to them. */
    private Set<Visit> above(Set<Visit> visits, Predicate<Visit> test) {
        Set<Visit> found = visits.stream().filter(test).collect(Collectors.toCollection(HashSet::new));
        for (Deque<Visit> open = new ArrayDeque<>(found); !open.isEmpty(); ) {
            callers.getOrDefault(open.remove(), List.of()).stream()
                    .filter(found::add)
                    .forEach(open::add);
        }
        return found;
    }
}
