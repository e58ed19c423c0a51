package dev.knotwork.code.live;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.heap.Footprints;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * In the process that runs {@code main}, refuses a call if static state that it reads is no longer as the class
 * initializers left it, which is how a worker has it. This needs no knowledge of how the change was made.
 */
public final class StaticWatch {
    /** Looking at this many values costs less than working out which of them a function reads. */
    private static final long WORK_BEFORE_ANALYSIS = 1_000_000;

    private record Watched(List<Reading> all, long size, Map<Symbol, List<Reading>> byFunction) {
        Watched(List<Reading> all) {
            this(all, all.stream().mapToLong(Reading::size).sum(), new ConcurrentHashMap<>());
        }
    }

    /**
     * The initial values of the thread-locals that a thread has used.
     *
     * @param starters those of the platform thread that started it, on which plain Java would run a branch
     */
    private record Initials(Map<ThreadLocal<?>, Watched> own, Map<ThreadLocal<?>, Watched> starters) {}

    private final Catalog catalog;
    private final Footprints footprints;
    private final AtomicReference<Watched> watched = new AtomicReference<>(new Watched(List.of()));
    private final Set<String> assigned = ConcurrentHashMap.newKeySet();
    private final AtomicLong work = new AtomicLong();

    private final Map<ThreadLocal<?>, Survey.Place> locals = new ConcurrentHashMap<>();

    /** A process runs one program, and so has one watch. */
    @SuppressWarnings("ThreadLocalUsage")
    private final ThreadLocal<Initials> ofThread = new InheritableThreadLocal<>() {
        @Override
        protected Initials initialValue() {
            return new Initials(new ConcurrentHashMap<>(), Map.of());
        }

        @Override
        protected Initials childValue(Initials parent) {
            return new Initials(
                    new ConcurrentHashMap<>(), Thread.currentThread().isVirtual() ? parent.starters : parent.own);
        }
    };

    /** For each initializer that a thread is in, what had changed before it began, unless it can change nothing. */
    private final ThreadLocal<Deque<Optional<Set<Reading>>>> changedBefore = ThreadLocal.withInitial(ArrayDeque::new);

    public StaticWatch(Catalog catalog) {
        this.catalog = catalog;
        this.footprints = new Footprints(catalog);
    }

    /** This thread enters (+1) or leaves (-1) an initializer. What that changes in other classes, it does on workers too. */
    public void initializing(Class<?> type, int change) {
        if (!catalog.authored.contains(Fields.nameOf(type))) {
            return;
        }
        if (change > 0) {
            changedBefore.get().push(mayChangeOthers(type) ? Optional.of(changedBut(Set.of())) : Optional.empty());
            return;
        }
        Set<Reading> stale = changedBefore.get().pop().map(this::changedBut).orElse(Set.of());
        Survey survey = new Survey(catalog.authored);
        stale.forEach(survey::repeat);
        survey.addStatics(type, _ -> true);
        add(survey, stale);
    }

    private Set<Reading> changedBut(Set<Reading> known) {
        return watched.get().all.stream()
                .filter(each -> each.hasChanged() && !known.contains(each))
                .collect(Collectors.toSet());
    }

    /** Most initializers come nowhere near a large table, and need not pay for comparing it. */
    private boolean mayChangeOthers(Class<?> type) {
        if (watched.get().size < WORK_BEFORE_ANALYSIS) {
            return true;
        }
        MethodModel initializer = catalog.classes.declared(Fields.nameOf(type), ConstantDescs.CLASS_INIT_NAME, "()V");
        return initializer == null
                || new Reach(catalog, List.of(initializer))
                        .fields.stream()
                                .anyMatch(field -> !field.owner().equals(Fields.nameOf(type))
                                        && catalog.authored.contains(field.owner())
                                        && catalog.mayBeState(field));
    }

    /** This thread has asked for a thread-local's initial value. At first it is as a worker would have it. */
    public void got(ThreadLocal<?> local, @Nullable Object value) {
        Survey.Place place = locals.get(local);
        if (place != null && !ofThread.get().own.containsKey(local)) {
            Survey survey = new Survey(catalog.authored);
            survey.add(place, value);
            ofThread.get().own.put(local, new Watched(survey.readings));
        }
    }

    /** This thread has set or removed a thread-local. */
    public void dropped(ThreadLocal<?> local) {
        ofThread.get().own.remove(local);
    }

    /** A lazy static field has been given a value. The first is the one that a worker would give it. */
    public void assigned(Class<?> type, String name) {
        if (assigned.add(type.getName() + "." + name)) {
            Survey survey = new Survey(catalog.authored);
            survey.addStatics(type, name::equals);
            add(survey, Set.of());
        }
    }

    private void add(Survey survey, Set<Reading> stale) {
        locals.putAll(survey.locals);
        if (!survey.readings.isEmpty()) {
            watched.updateAndGet(known -> new Watched(
                    Stream.concat(known.all.stream().filter(each -> !stale.contains(each)), survey.readings.stream())
                            .toList()));
        }
    }

    public void check(Symbol function) {
        check(function, watched.get(), false);
        if (!locals.isEmpty()) {
            Initials initials = ofThread.get();
            initials.own.values().forEach(known -> check(function, known, true));
            if (Thread.currentThread().isVirtual()) {
                initials.starters.values().forEach(known -> check(function, known, true));
            }
        }
    }

    private void check(Symbol function, Watched known, boolean threads) {
        if (known.all.isEmpty() || (!known.byFunction.containsKey(function) && isAllAsItWas(known.all))) {
            return;
        }
        for (Reading reading : known.byFunction.computeIfAbsent(function, _ -> readBy(function, known.all))) {
            if (reading.hasChanged() && !(threads && footprints.of(function).rebinds(reading.root))) {
                throw new KnotworkException(function.label() + " reads the field " + reading.root.label()
                        + ", and your process has changed "
                        + (reading.via.equals(reading.root) ? "what it holds" : reading.via.label() + " in it")
                        + " since its class was initialized. Workers do not share static state with your process, so"
                        + " they would not see the change. Pass the value as an argument (in a Ref if it is large), or"
                        + " change a deep copy.");
            }
        }
    }

    private boolean isAllAsItWas(List<Reading> readings) {
        return readings.stream()
                .allMatch(each -> work.addAndGet(each.size()) < WORK_BEFORE_ANALYSIS && !each.hasChanged());
    }

    /** What functions change by themselves is a cache, a counter or scratch state, which {@code main} may use as they do. */
    private List<Reading> readBy(Symbol function, List<Reading> all) {
        Footprints.Footprint footprint = footprints.of(function);
        Set<Object> caches = Captures.identitySet();
        all.stream()
                .filter(each -> each.field == null
                        && footprint.changesContent(
                                each.root, each.owner.getClass().isArray(), each.owner instanceof Map))
                .forEach(each -> caches.add(each.owner));
        return all.stream()
                .filter(each -> each.field == null
                        ? footprint.names(each.root) && footprint.names(each.via) && !caches.contains(each.owner)
                        : footprint.dependsOn(each.root, each.via))
                .toList();
    }
}
