package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.Layout.Slot;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the barrier knows about one loaded program. A mark does not say which field leads to its object, so that is
 * searched for when it is needed: to word an error, and after {@code main} has changed something.
 */
public final class StaticState {
    /** Where a program is loaded. */
    public enum Place {
        /** Only functions run here, so a write to static state is refused on any thread. */
        WORKER,
        /** A thread that has no {@link Scope} is part of {@code main}. It may write, and its writes are recorded. */
        MAIN
    }

    /** A reference from a static field (with no holder), from an object's field, or from an array (with no field). */
    private record Edge(@Nullable Object holder, @Nullable Slot field) {}

    private record UnderCalls(Map<String, String> changed, Predicate<String> isRead, Map<String, String> read) {
        @SuppressWarnings("ReferenceEquality") // Each is one object until it has changed.
        boolean isFor(Map<String, String> now, Predicate<String> test) {
            return changed == now && isRead == test;
        }
    }

    /** How many threads' copies of thread-locals are remembered on a worker, where they only serve to word errors. */
    private static final int THREAD_COPIES = 256;

    /** The program whose {@code main} this process runs, if any. */
    /** It is weak, since its rules for values refer to the program's classes. */
    private static volatile WeakReference<@Nullable StaticState> ofMain = new WeakReference<>(null);

    public final Survey survey = new Survey();
    public final ThreadDigests digests = new ThreadDigests(this);

    /** The full names of the static fields whose objects calls were passed with memoized suppliers or caches in them. */
    public final Set<String> passedMemos = ConcurrentHashMap.newKeySet();

    /** Whether static fields have come to lead to a cache that the program marks or lists. */
    public volatile boolean hasStaticCache;

    /** The same for the content of a {@code Ref}, which calls share too. */
    public volatile boolean hasCacheInRef;

    /** Whether the authors' code names a method, such as {@code org.lib.Table.rows}. */
    volatile Predicate<String> isNamedByAuthors = _ -> false;

    final Place place;
    final Predicate<String> isOwn;
    final Set<String> vouched;

    final CacheLedger.All ledgers = new CacheLedger.All();

    /** Whether a function that {@code main} has called can read a field, given its full name. */
    volatile Predicate<String> isReadByCalls = _ -> false;

    /** Gives an object that stands for {@code main}'s defaults and properties, and another once those have changed. */
    volatile Supplier<Object> defaults = () -> "";

    volatile @Nullable CacheCode cacheCode;

    volatile @Nullable ValueRules valueRules;

    volatile @Nullable Refusal lastStray;

    final Map<String, Refusal> refusedClasses = new ConcurrentHashMap<>();

    /** The classes whose initializers have begun, in order, but for those that another's initializer set off. */
    final Queue<String> begun = new ConcurrentLinkedQueue<>();

    /** On a worker, the classes whose initializers have set off a library's, until somebody takes them out. */
    public final Queue<String> nesting = new ConcurrentLinkedQueue<>();

    /** On a worker, each library's class whose initializer has begun, with the outermost one that was running then. */
    public final Map<String, String> outermost = new ConcurrentHashMap<>();

    private final Set<Layout> classes = new LinkedHashSet<>();
    private final ArrayDeque<Map.Entry<Object, Object>> threadCopies = new ArrayDeque<>();
    private final Map<String, Slot> assigned = new ConcurrentHashMap<>();
    private final IdentityHashMap<Object, String> untraced = new IdentityHashMap<>();
    private final List<Object> changedObjects = new ArrayList<>();
    private final Map<String, String> changed = new TreeMap<>();
    private volatile @Nullable Map<String, String> published = Map.of();
    private volatile @Nullable UnderCalls underCalls;

    /**
     * @param isOwn whether the program's authors wrote the class with this name, such as {@code com.acme.Pricing$Leg}
     * @param vouched fields that count as having {@code @Cache}, such as {@code org.lib.Table.rows}, and whole classes
     */
    public StaticState(Place place, Predicate<String> isOwn, Set<String> vouched) {
        this.place = place;
        this.isOwn = isOwn;
        this.vouched = vouched;
        Marks.start();
        if (place == Place.MAIN) {
            setOfMain(this);
        }
    }

    private static void setOfMain(StaticState state) {
        ofMain = new WeakReference<>(state);
    }

    /** That of the program whose {@code main} this process runs, if any. */
    static @Nullable StaticState ofMain() {
        return ofMain.get();
    }

    /**
     * The static fields that {@code main} has assigned, or whose objects it has changed, such as {@code
     * com.acme.Config.rate}, each with the place of a write. It is cheap, and the same map, until more have changed.
     */
    public Map<String, String> changedFields() {
        Map<String, String> known = published;
        return known != null ? known : publish();
    }

    /** Those of them that a function which {@code main} has called can read. */
    public Map<String, String> changedUnderCalls() {
        Map<String, String> now = changedFields();
        Predicate<String> isRead = isReadByCalls;
        UnderCalls known = underCalls;
        if (known == null || !known.isFor(now, isRead)) {
            Map<String, String> read = new TreeMap<>(now);
            read.keySet().removeIf(isRead.negate());
            underCalls = known = new UnderCalls(now, isRead, read);
        }
        return known.read;
    }

    /** The static fields that lead to an object which an initializer made. */
    public synchronized Set<String> fieldsHolding(Object target) {
        return Guard.isShared(target) || changedObjects.stream().anyMatch(each -> each == target)
                ? fieldsLeadingTo(target)
                : Set.of();
    }

    public void setDefaults(Supplier<Object> now) {
        defaults = now;
    }

    public void setCacheCode(CacheCode code) {
        cacheCode = code;
    }

    public void setValueRules(ValueRules rules) {
        valueRules = rules;
    }

    public void setNamedByAuthors(Predicate<String> test) {
        isNamedByAuthors = test;
    }

    public void setReadByCalls(Predicate<String> test) {
        isReadByCalls = test;
    }

    /** The latest refusal on a thread that had no scope to stick to, such as one that a function started. */
    public @Nullable Refusal lastStray() {
        return lastStray;
    }

    /** Only the first use of a class meets its initializer's refusal. This finds it from the error that later uses get. */
    public @Nullable Refusal refusalBehind(@Nullable Throwable thrown) {
        String message = thrown instanceof NoClassDefFoundError ? thrown.getMessage() : null;
        return message == null ? null : refusedClasses.get(message.substring(message.lastIndexOf(' ') + 1));
    }

    private synchronized Map<String, String> publish() {
        if (!untraced.isEmpty()) {
            IdentityHashMap<Object, List<Edge>> edges = edges();
            Set<Object> seen = Initializer.identitySet();
            untraced.forEach((object, where) -> trace(object, edges, seen, field -> changed.putIfAbsent(field, where)));
            untraced.clear();
        }
        Map<String, String> now = Collections.unmodifiableMap(new TreeMap<>(changed));
        published = now;
        return now;
    }

    synchronized Set<String> fieldsLeadingTo(Object target) {
        Set<String> fields = new LinkedHashSet<>();
        trace(target, edges(), Initializer.identitySet(), fields::add);
        return fields;
    }

    /** Finds the static fields that lead to an object, other than through the holders that have been seen. */
    private static void trace(
            Object target, IdentityHashMap<Object, List<Edge>> edges, Set<Object> seen, Consumer<String> found) {
        ArrayDeque<Object> open = new ArrayDeque<>(List.of(target));
        while (!open.isEmpty()) {
            for (Edge edge : edges.getOrDefault(open.removeLast(), List.of())) {
                if (edge.holder == null && edge.field != null) {
                    found.accept(edge.field.fullName());
                } else if (edge.holder != null && seen.add(edge.holder)) {
                    open.add(edge.holder);
                }
            }
        }
    }

    /** The fields outside the JDK on a shortest way from a static field to an object, or none if there is no way. */
    synchronized List<Slot> pathTo(Object target) {
        IdentityHashMap<Object, List<Edge>> edges = edges();
        List<Slot> path = new ArrayList<>();
        for (Object at = target; at != null && edges.containsKey(at); ) {
            Edge edge = edges.get(at).getFirst();
            if (edge.field != null
                    && edge.field.owner().author != Layout.Author.JDK
                    && !edge.field.owner().type.isHidden()) {
                path.addFirst(edge.field);
            }
            at = edge.holder;
        }
        return path;
    }

    /** The field outside the JDK that is written, or else the nearest that leads to the object. */
    @Nullable
    Slot fieldBehind(Object target, @Nullable Slot written) {
        if (written != null && written.owner().author != Layout.Author.JDK) {
            return written;
        }
        List<Slot> path = pathTo(target);
        return path.isEmpty() ? null : path.getLast();
    }

    /** The references to each object that static fields reach, breadth first and with the program's own fields first. */
    private IdentityHashMap<Object, List<Edge>> edges() {
        IdentityHashMap<Object, List<Edge>> edges = new IdentityHashMap<>();
        ArrayDeque<Object> open = new ArrayDeque<>();
        BiConsumer<Edge, Object> follow = (edge, value) -> {
            if (Layout.canChange(value) || SharedThreads.isClosable(value)) {
                if (edges.putIfAbsent(value, new ArrayList<>(1)) == null) {
                    open.add(value);
                }
                edges.get(value).add(edge);
            }
        };
        for (boolean own : new boolean[] {true, false}) {
            for (Layout layout : List.copyOf(classes)) {
                if ((layout.author == Layout.Author.PROGRAM) == own) {
                    layout.forEachStatic((field, value) -> follow.accept(new Edge(null, field), value));
                }
            }
            while (!open.isEmpty()) {
                Object holder = open.removeFirst();
                Layout.forEachReference(holder, (field, value) -> follow.accept(new Edge(holder, field), value));
                if (holder instanceof ThreadLocal || holder instanceof ClassValue) {
                    threadCopies.stream()
                            .filter(copy -> copy.getKey() == holder)
                            .forEach(copy -> follow.accept(new Edge(holder, null), copy.getValue()));
                }
            }
        }
        return edges;
    }

    /** An initializer has the rights of {@code main} even within a trial, because it cannot be run again. */
    boolean isMainWriting() {
        Scope scope = Scope.current();
        return place == Place.MAIN && (scope == null || scope.kind() == Scope.Kind.INITIALIZER);
    }

    synchronized List<Layout> initializedClasses() {
        return List.copyOf(classes);
    }

    synchronized void register(Layout layout) {
        classes.add(layout);
    }

    boolean isAssigned(Slot field) {
        return assigned.containsKey(field.fullName());
    }

    synchronized void recordAssigned(Slot field, String where) {
        assigned.put(field.fullName(), field);
        changed.putIfAbsent(field.fullName(), where);
        published = null;
    }

    /** The object loses its mark, so that further writes to it cost nothing. */
    synchronized void recordChanged(Object target, String where) {
        Marks.setState(target, 0);
        untraced.put(target, where);
        changedObjects.add(target);
        published = null;
    }

    /** A thread-local or a {@code ClassValue} has a value, to which none of its fields leads. */
    synchronized void recordKeptElsewhere(Object local, Object value) {
        if (place == Place.WORKER && threadCopies.size() == THREAD_COPIES) {
            threadCopies.removeFirst();
        }
        threadCopies.add(Map.entry(local, value));
    }

    /** The objects that {@code main} has changed or put in a static field, and that therefore have no mark. */
    synchronized List<@Nullable Object> changedRoots() {
        List<@Nullable Object> roots = new ArrayList<>(changedObjects);
        assigned.values().forEach(field -> roots.add(field.valueIn(field.owner().type)));
        return roots;
    }
}
