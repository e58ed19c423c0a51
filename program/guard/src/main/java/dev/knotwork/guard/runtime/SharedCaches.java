package dev.knotwork.guard.runtime;

import dev.knotwork.guard.runtime.CacheLedger.Line;
import dev.knotwork.guard.runtime.CacheLedger.Origin;
import java.lang.ref.WeakReference;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the methods of a shared Guava or Caffeine cache call as they begin and end. The library is trusted to keep its
 * entries straight, but the program chooses the keys, and a key may leave out something that its value depends on.
 *
 * <p>So each store must pass {@link CacheRules}. Besides, a call gets another's entry only if the same code loaded it from equal captured values. Otherwise it computes
 * the value itself, and is refused if that differs from the one that was there. An object of this class is one use.
 */
public final class SharedCaches {
    private static final CacheUse[] USES = CacheUse.values();

    private final Map<Object, Object> cache;
    private final StaticState program;
    private final CacheLedger ledger;
    private final CacheRules rules;
    private final @Nullable CacheView view;

    private boolean isAnswered;
    private @Nullable Object answer;

    /** Set while the library's own code stores this key. */
    private @Nullable Storing storing;

    /** @param value null if the library is to load it */
    private record Storing(
            Object key,
            Line line,
            long loader,
            @Nullable Object before,
            @Nullable Object value) {}

    private SharedCaches(Map<Object, Object> cache, StaticState program) {
        this.cache = cache;
        this.program = program;
        Scope user = Scope.current();
        ledger = Scope.asRuntime(() -> program.ledgers.of(cache));
        rules = new CacheRules(cache, ledger, program);
        view = user == null ? null : user.viewOf(cache, ledger);
    }

    /** Returns null if the method is simply to go on. The key and the value are its first two arguments. */
    @SuppressWarnings("unchecked")
    public static @Nullable Object begin(Object cache, @Nullable Object key, @Nullable Object value, int use) {
        StaticState program = Marks.state(cache) > Marks.SHARED ? Layout.of(cache.getClass()).program : null;
        if (program == null || Scope.isRuntime() || (key == null && USES[use] != CacheUse.CLEAR)) {
            return null;
        }
        SharedCaches turn = new SharedCaches((Map<Object, Object>) cache, program);
        if (program.place == StaticState.Place.MAIN) {
            turn.inMain(USES[use], key);
        } else {
            turn.onWorker(USES[use], key, value);
        }
        return turn;
    }

    /** Comes before an interner or a memoized function keeps a key. */
    public static void checkKey(Object table, @Nullable Object key) {
        StaticState program = Marks.state(table) != 0 ? Layout.of(table.getClass()).program : null;
        if (program == null
                || program.place != StaticState.Place.WORKER
                || key == null
                || !Marks.isMarkable(key, true)) {
            return;
        }
        CacheCode code = program.cacheCode;
        String fault = code == null ? null : Scope.<@Nullable String>asRuntime(() -> CacheRules.faultOfKey(code, key));
        if (fault != null) {
            throw Rules.refuse(program, Wording.ofCacheLoader(program.pathTo(table), Writer.find(), fault), null);
        }
    }

    public static boolean isAnswered(@Nullable Object turn) {
        return turn instanceof SharedCaches use && use.isAnswered;
    }

    public static @Nullable Object answerOf(Object turn) {
        return ((SharedCaches) turn).answer;
    }

    public static int countOf(Object turn) {
        return (Integer) Objects.requireNonNull(answerOf(turn));
    }

    /** Returns what the method is to return in place of its own result. */
    public static @Nullable Object end(@Nullable Object result, @Nullable Object turn) {
        return turn instanceof SharedCaches use && use.storing != null ? use.stored(use.storing, result) : result;
    }

    public static void failed(@Nullable Object turn) {
        if (turn instanceof SharedCaches use && use.storing != null) {
            use.storing.line.lock.unlock();
            use.storing = null;
        }
    }

    /** The entries that a client's cache must have too. On a worker, those that calls have loaded do not count. */
    @SuppressWarnings("unchecked")
    public static Map<?, ?> entriesToCompare(Map<?, ?> cache) {
        StaticState program = Marks.state(cache) > Marks.SHARED ? Layout.of(cache.getClass()).program : null;
        Map<@Nullable Object, Object> entries =
                new HashMap<>(); // Its table's size counts, so both sides fill it alike.
        if (program == null) {
            cache.forEach(entries::put);
            return entries;
        }
        Scope.asRuntime(() -> program.ledgers.of((Map<Object, Object>) cache))
                .fixed
                .forEach((tag, value) -> entries.put(CacheLedger.keyOf(tag), value));
        return entries;
    }

    /** The entries that {@code main} loaded before it last changed a default or a property. */
    @SuppressWarnings("unchecked")
    public static Map<?, ?> loadedUnderOtherDefaults(Map<?, ?> cache) {
        StaticState program = Marks.state(cache) > Marks.SHARED ? Layout.of(cache.getClass()).program : null;
        if (program == null) {
            return Map.of();
        }
        Map<Object, Object> entries = (Map<Object, Object>) cache;
        return Scope.asRuntime(() -> program.ledgers.of(entries).loadedUnderOthers(entries, program.defaults));
    }

    /** The caches that have such entries, by their identity, each with the static fields that lead to it. */
    public static Map<Object, Set<String>> filledUnderOtherDefaults(StaticState program) {
        if (program.ledgers.isEmpty()) {
            return Map.of();
        }
        return Scope.asRuntime(() -> {
            IdentityHashMap<Object, Set<String>> stale = new IdentityHashMap<>(2);
            program.ledgers.forEach((cache, ledger) -> {
                if (!ledger.loadedUnderOthers(cache, program.defaults).isEmpty()) {
                    Set<String> roots =
                            Objects.requireNonNullElseGet(ledger.roots, () -> program.fieldsLeadingTo(cache));
                    ledger.roots = roots;
                    stale.put(cache, roots);
                }
            });
            return stale;
        });
    }

    /**
     * The refusal for a function that has ended, if that may rest on a key's not being there. One that threw, or meant to
     * store the value, or looked into an initializer's table, is refused only if another call has stored that key.
     */
    public static @Nullable Refusal refusalOf(Scope scope, boolean threw) {
        for (Map.Entry<Map<Object, Object>, CacheView> used : scope.views().entrySet()) {
            Map<Object, Object> cache = used.getKey();
            StaticState program = Objects.requireNonNull(Layout.of(cache.getClass()).program);
            if (Scope.asRuntime(() -> used.getValue()
                    .restsOnAMiss(
                            cache, threw || !program.ledgers.of(cache).fixed.isEmpty()))) {
                return new Refusal(Wording.ofCacheMiss(scope, program.pathTo(cache)));
            }
        }
        return null;
    }

    /** There the cache works as in plain Java. What workers would not come to have in theirs is a change to static state. */
    private void inMain(CacheUse use, @Nullable Object key) {
        boolean changes = switch (use) {
            case LOAD ->
                key != null && !Scope.asRuntime(() -> cache.containsKey(key)) && rules.faultOfStore(key) != null;
            case LOOKUP, LOOKUP_ALL, LOOKUP_INTO -> false;
            case REMOVE, CLEAR -> removesFixed(key);
            case UPDATE -> CacheUse.isUpdate(calledMethod());
            case PUT, PUT_IF_ABSENT, PUT_ALL -> isPutByProgram() || (key != null && rules.faultOfStore(key) != null);
        };
        boolean misses = use == CacheUse.LOOKUP
                ? key != null && present(key) == null
                : use == CacheUse.LOOKUP_ALL || use == CacheUse.LOOKUP_INTO;
        if (misses
                && lacksEntriesOfCalls()
                && isAsked()
                && (!CacheAsker.alsoStores(cache) || rules.isAskingOfOthers(false))) {
            throw lacking();
        }
        if (use == CacheUse.LOOKUP && !misses && rules.isAskingOfOthers(true) && lacksEntriesOfCalls()) {
            throw lacking();
        }
        if (changes || use != CacheUse.LOAD || !Scope.asRuntime(() -> cache.containsKey(key))) {
            Effects.before();
            if (use == CacheUse.LOAD && program.isMainWriting()) {
                LateFills.beforeFilling(cache, program);
            }
            if (key != null
                    && (use == CacheUse.LOAD
                            || use == CacheUse.PUT
                            || use == CacheUse.PUT_IF_ABSENT
                            || use == CacheUse.PUT_ALL)) {
                Set<?> keys = use == CacheUse.PUT_ALL ? ((Map<?, ?>) key).keySet() : Set.of(key);
                Scope.asRuntime(() -> {
                    keys.forEach(each -> ledger.noteLoad(cache, each, program.defaults.get()));
                    return ledger;
                });
            }
        }
        if (changes && use == CacheUse.LOAD && lacksEntriesOfCalls()) {
            throw Scope.refuse(Objects.requireNonNull(rules.faultOfStore(Objects.requireNonNull(key))));
        }
        if (changes) {
            Guard.beforeWrite(null);
            program.recordChanged(cache, Writer.find().place());
        }
    }

    /** Comes before {@code main} learns a cache's size or entries. */
    @SuppressWarnings("unchecked")
    static void lookInMain(Object cache, StaticState program) {
        SharedCaches look = new SharedCaches((Map<Object, Object>) cache, program);
        if (look.lacksEntriesOfCalls() && Writer.find().isLookingInto(Layout.of(cache.getClass()))) {
            throw look.lacking();
        }
    }

    private boolean lacksEntriesOfCalls() {
        List<Layout.Slot> path = rules.path();
        return !rules.isFixedTable()
                && !path.isEmpty()
                && Scope.asRuntime(
                        () -> program.isReadByCalls.test(path.getFirst().fullName()));
    }

    private Refusal lacking() {
        return Scope.refuse(Wording.ofCacheInMain(program.pathTo(cache), Writer.find()));
    }

    private void onWorker(CacheUse use, @Nullable Object key, @Nullable Object value) {
        if (use != CacheUse.LOAD && use != CacheUse.UPDATE) {
            Effects.before();
        }
        if (key == null || use == CacheUse.REMOVE) {
            remove(key);
            return;
        }
        switch (use) {
            case LOAD -> load(key, value);
            case LOOKUP -> answer(lookUp(key));
            case LOOKUP_ALL -> answer(lookUpAll((Iterable<?>) key));
            case LOOKUP_INTO -> answer(lookUpInto(key, Boolean.TRUE.equals(value)));
            case PUT, PUT_IF_ABSENT -> put(key, value, use == CacheUse.PUT);
            case PUT_ALL -> {
                ((Map<?, ?>) key).forEach(cache::put);
                answer(null);
            }
            default -> {
                if (CacheUse.isUpdate(calledMethod())) {
                    throw refuse(Wording.ofCacheChange(program.pathTo(cache), Writer.find()));
                }
            }
        }
    }

    private void answer(@Nullable Object value) {
        isAnswered = true;
        answer = value;
    }

    private @Nullable Object own(Object key) {
        Object value = view == null ? null : view.get(key);
        return value != null ? value : ledger.fixed.get(ledger.tagOf(key));
    }

    private void keep(Object key, @Nullable Object value) {
        if (view != null) {
            Scope.asRuntime(() -> {
                view.put(cache, key, value);
                return view;
            });
        }
    }

    private @Nullable Object present(Object key) {
        return Scope.<@Nullable Object>asRuntime(() -> cache.get(key));
    }

    private @Nullable Object lookUp(Object key) {
        Object value = own(key);
        if (!ledger.fixed.containsKey(ledger.tagOf(key)) && rules.isAskingOfOthers(value != null)) {
            throw refuse(Wording.ofCacheLook(rules.path(), Writer.find()));
        }
        if (value == null && view == null && present(key) != null && isAsked() && !CacheAsker.alsoStores(cache)) {
            throw refuse(Wording.ofCacheLook(program.pathTo(cache), Writer.find())); // Nothing says whose thread it is.
        }
        if (value == null && view != null) {
            view.miss(key, CacheAsker.alsoStores(cache) ? CacheView.Miss.FILLING : CacheView.Miss.ASKING);
        }
        return value;
    }

    private Map<Object, Object> lookUpAll(Iterable<?> keys) {
        Map<Object, Object> found = new LinkedHashMap<>();
        boolean loads = !isAsked();
        for (Object key : keys) {
            Object value = loads ? own(key) : lookUp(key);
            if (value != null) {
                found.put(key, value);
            }
        }
        return Collections.unmodifiableMap(found);
    }

    @SuppressWarnings("unchecked")
    private int lookUpInto(Object table, boolean keepsMisses) {
        Map<Object, Object> wanted = (Map<Object, Object>) table;
        Map<Object, Object> found = lookUpAll(wanted.keySet());
        int misses = wanted.size() - found.size();
        wanted.putAll(found);
        if (!keepsMisses) {
            wanted.keySet().retainAll(found.keySet());
        }
        return misses;
    }

    private void load(Object key, @Nullable Object loader) {
        Object value = own(key);
        if (value != null && (view == null || !view.isInDoubt(key))) {
            answer(value);
        } else if (loader != null) {
            long hash = Likeness.hashOf(loader);
            if (!isLoaded(key, hash)) {
                Line line = lock(key);
                if (isLoaded(key, hash)) {
                    line.lock.unlock();
                } else {
                    storing = new Storing(key, line, hash, takeOut(key), null);
                }
            }
        }
    }

    private boolean isLoaded(Object key, long loader) {
        Object value = present(key);
        Origin origin = ledger.originOf(key, value);
        if (origin != null && origin.loader() == loader && loader != Likeness.UNKNOWN) {
            CacheWrites.hit();
            keep(key, value);
            answer(value);
        }
        return isAnswered;
    }

    private void put(Object key, @Nullable Object value, boolean replaces) {
        Object own = own(key);
        if (value == null) {
            return;
        } else if (own != null && !replaces) {
            answer(own);
        } else if (ledger.fixed.containsKey(ledger.tagOf(key))) {
            if (!value.equals(own)) {
                throw refuse(Wording.ofCacheChange(program.pathTo(cache), Writer.find()));
            }
            answer(own);
        } else if (view != null && !view.hasMissed(key) && !value.equals(own) && isPutByProgram()) {
            // It fills no gap that this call has found, so it is meant for somebody else to see.
            throw refuse(Wording.ofCacheChange(program.pathTo(cache), Writer.find()));
        } else {
            answer = own;
            Line line = lock(key);
            storing = new Storing(key, line, Likeness.UNKNOWN, takeOut(key), value);
        }
    }

    /** Empties the key's entry. Returns its value if plain Java could have given that in place of the new one. */
    private @Nullable Object takeOut(Object key) {
        Object before = Scope.<@Nullable Object>asRuntime(() -> cache.remove(key));
        return ledger.originOf(key, before) == null || (view != null && view.hasRemoved(key)) ? null : before;
    }

    private Line lock(Object key) {
        String fault = rules.faultOfStore(key);
        if (fault != null) {
            throw refuse(fault);
        }
        CacheWrites.before();
        return Scope.asRuntime(() -> ledger.lock(cache, key));
    }

    private @Nullable Object stored(Storing done, @Nullable Object result) {
        Object value = done.value != null ? done.value : result;
        done.line.origin = value == null ? null : new Origin(done.loader, new WeakReference<>(value));
        failed(this);
        if (Likeness.differ(done.before, value)) {
            throw refuse(Wording.ofCacheStore(program.pathTo(cache), Writer.find()));
        }
        keep(done.key, value);
        return done.value != null ? answer : result;
    }

    /** Other calls keep their entries, which are as right as before. */
    private void remove(@Nullable Object key) {
        if (removesFixed(key)) {
            throw refuse(Wording.ofCacheChange(program.pathTo(cache), Writer.find()));
        }
        answer(key == null ? null : own(key));
        if (view != null) {
            view.remove(key);
        }
    }

    private boolean removesFixed(@Nullable Object key) {
        return key == null ? !ledger.fixed.isEmpty() : ledger.fixed.containsKey(ledger.tagOf(key));
    }

    /** Whether a look-up is the program's, and not the library's first step in a load. */
    private boolean isAsked() {
        return Writer.find().isAskingOf(Layout.of(cache.getClass()));
    }

    private boolean isPutByProgram() {
        String method = calledMethod();
        return method.startsWith("put") || method.equals("setValue") || method.equals("replaceAll");
    }

    private String calledMethod() {
        return Writer.find().entryInto(Layout.of(cache.getClass()));
    }

    private Refusal refuse(String message) {
        return Rules.refuse(program, message, null);
    }
}
