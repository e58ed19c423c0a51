package dev.knotwork.code.heap;

import dev.knotwork.code.classfile.Lambda;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.flow.Operands;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One method as it is called from one place, and what it then does to shared objects. */
final class Visit {
    /** An instruction of a method. The start of a synchronized method is at -1. */
    record Place(Symbol method, int at) {}

    /**
     * @param lock where the outermost lock that is held was taken
     * @param roots for each argument, a static field that it may be reached from
     */
    record Context(
            Symbol method,
            Place caller,
            boolean initializing,
            @Nullable Place lock,
            List<Optional<Symbol>> roots) {
        /** It still tells shared arguments from others. */
        Context withoutCaller() {
            return new Context(method, new Place(method, -2), initializing, lock, roots);
        }
    }

    enum Use {
        READ,
        /** A change that two threads must not make at once, but that leaves nothing behind for one body alone. */
        FILL,
        WRITE
    }

    /** @param sure whether the instruction can touch nothing but shared objects */
    record Access(
            int at,
            Cell cell,
            Object key,
            Use use,
            boolean sure,
            Symbol root,
            @Nullable Place lock) {}

    /** @param back whether it is made by code that is not followed, any number of times */
    record Call(int at, Visit callee, boolean back) {}

    /** From this field on, other bodies can see an object that this one made, in these instructions. */
    record Publication(Symbol root, Set<Integer> after) {}

    final Context context;
    final Body body;
    final Cell result = new Cell();

    /** The exceptions that it and its callees make or throw, and that can lead to the program's objects. */
    final Cell thrown = new Cell();

    final Map<Integer, Map<Integer, Publication>> published = new HashMap<>();

    // What its latest run found.
    final Set<Access> accesses = new LinkedHashSet<>();
    /** These include the harmless ones, such as the filling of a lazy field or a concurrent cache. */
    final Set<Footprints.Change> changes = new HashSet<>();

    final Set<Call> calls = new LinkedHashSet<>();
    final Set<Integer> waits = new HashSet<>();
    boolean waitsUnderLock;

    /** Whether there was no time to finish it. */
    boolean abandoned;

    private final Map<Integer, Cell> values = new HashMap<>();
    private final Map<Place, Site> sites = new HashMap<>();

    Visit(Context context, Body body) {
        this.context = context;
        this.body = body;
    }

    /** What an instruction or a parameter gives: see {@link Operands}. */
    Cell value(int source) {
        return values.computeIfAbsent(source, _ -> new Cell());
    }

    /** This and all that it calls. */
    Set<Visit> beneath() {
        Set<Visit> found = new LinkedHashSet<>(List.of(this));
        for (Deque<Visit> open = new ArrayDeque<>(found); !open.isEmpty(); ) {
            open.remove().calls.stream().map(Call::callee).filter(found::add).forEach(open::add);
        }
        return found;
    }

    Site site(int at, Symbol maker, boolean foreign, @Nullable Lambda lambda) {
        return sites.computeIfAbsent(new Place(maker, at), _ -> new Site(maker.toString(), foreign, lambda));
    }
}
