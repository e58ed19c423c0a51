package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.inputs.CallInputs;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.inputs.RunningCall;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.ClientCalls;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.Reach;
import dev.knotwork.code.reads.Readers;
import dev.knotwork.guard.runtime.Frozen;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.fields.FieldUse;
import dev.knotwork.values.program.ProgramClasses;
import dev.knotwork.values.program.ProgramStatics;
import java.lang.classfile.MethodModel;
import java.lang.constant.ConstantDescs;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells the encoding of values about a program's static state. */
public final class ValueStatics implements ProgramStatics {
    private static final String THROWABLE = "java/lang/Throwable";

    private final Catalog catalog;
    private final ClassLoader loader;
    private final StaticCaches staticCaches;
    private final ClientCalls clientCalls;
    private final Exempt exempt;
    private final Contents contents;
    private final LoadedEntries entries;
    private final boolean isWorker;
    private final Map<String, Set<String>> usedByInitializer = new ConcurrentHashMap<>();

    private final Function<Symbol, Key> identities;
    private final Map<Field, Key> makers = new ConcurrentHashMap<>();
    private final BiFunction<Symbol, List<MethodModel>, Key> lastingIdentities;
    private final Map<List<?>, Key> lastingMakers = new ConcurrentHashMap<>();
    private final Map<List<Method>, Boolean> possibleCalls = new ConcurrentHashMap<>();
    private final @Nullable StaticState state;
    private volatile @Nullable Boolean seesDrawnOrders;

    /**
     * @param identities gives a digest of all that a method can reach
     * @param lastingIdentities gives the lasting identity that a first answer would have if it called some more methods
     */
    public ValueStatics(
            Catalog catalog,
            ClassLoader loader,
            boolean isWorker,
            Function<Symbol, Key> identities,
            BiFunction<Symbol, List<MethodModel>, Key> lastingIdentities) {
        this.lastingIdentities = lastingIdentities;
        this.identities = identities;
        this.state = !isWorker && loader instanceof GuardedLoader guarded ? guarded.staticState() : null;
        this.catalog = catalog;
        this.loader = loader;
        this.staticCaches = catalog.analysis(StaticCaches.class, StaticCaches::new);
        this.clientCalls = catalog.analysis(ClientCalls.class, ClientCalls::new);
        this.exempt = catalog.analysis(Exempt.class, Exempt::new);
        this.contents = new Contents(catalog, loader, exempt, Scrutiny.UNWATCHED, "", null);
        this.entries = new LoadedEntries(loader);
        this.isWorker = isWorker;
    }

    @Override
    public boolean isWorker() {
        return isWorker;
    }

    @Override
    public @Nullable Print fingerprintOf(Object object) {
        try {
            Fingerprint.Taken taken = Fingerprint.of(contents, object);
            return new Print(
                    taken.digest(), taken.hasCaches() || !taken.memos().all().isEmpty());
        } catch (Contents.Unreadable _) {
            return null;
        }
    }

    @Override
    public boolean isMemo(Object object) {
        try {
            return Memos.isOne(object);
        } catch (Contents.Unreadable _) {
            return true; // It is of a version with other fields.
        }
    }

    @Override
    public boolean isUnreadMemo(Object object) {
        try {
            return Memos.isOne(object) && !LoadedEntries.isCache(object) && !Memos.isFilled(object);
        } catch (Contents.Unreadable _) {
            return true; // It is of a version with other fields.
        }
    }

    @Override
    public boolean isCache(Object object) {
        return Contents.isCache(object);
    }

    @Override
    public boolean callerOnlyReads(Method function, Set<String> parts) {
        return Readers.of(catalog.classes).callerOnlyReads(function, parts);
    }

    @Override
    public boolean onlyReads(Method function, int argument, Set<String> parts) {
        return Readers.of(catalog.classes).onlyReads(function, argument, parts);
    }

    @Override
    public boolean isShared(Object object) {
        return Guard.isShared(object);
    }

    @Override
    public void copyingFilledCache() {
        RunningCall call = Machine.callIn(loader);
        String routine = call == null ? null : call.routineName();
        CallInputs inputs = call == null ? null : call.inputs();
        if (routine != null && inputs != null) {
            boolean isLive = reachesLiveCache(routine);
            inputs.copyingFilledCache(isLive || staticCaches.areReachedBy(routine), isLive);
        }
    }

    @Override
    public boolean mustEmptyCaches() {
        RunningCall call = Machine.callIn(loader);
        String routine = call == null || !call.acceptsFirstAnswer() ? null : call.routineName();
        return routine != null && reachesLiveCache(routine);
    }

    private boolean reachesLiveCache(String routine) {
        return loader instanceof GuardedLoader guarded
                && ((guarded.staticState().hasCacheInRef && staticCaches.mayOpenRefs(routine))
                        || (guarded.staticState().hasStaticCache && staticCaches.areReachedBy(routine)));
    }

    @Override
    public void freeze(@Nullable Object content) {
        if (Guard.isInstalled()) {
            Frozen.freeze(content, isWorker);
        }
    }

    @Override
    public Key makerOf(Field field) {
        return makers.computeIfAbsent(field, _ -> {
            Digest digest = new Digest();
            codeThatFills(field).forEach(method -> digest.add(identities.apply(Symbol.of(method))));
            return digest.finish();
        });
    }

    @Override
    public Key lastingMakerOf(Field field, Method firstAnswer) {
        return lastingMakers.computeIfAbsent(
                List.of(field, firstAnswer), _ -> lastingIdentities.apply(symbolOf(firstAnswer), codeThatFills(field)));
    }

    private List<MethodModel> codeThatFills(Field field) {
        String owner = field.getDeclaringClass().getName().replace('.', '/');
        String getter = fillerOf(field);
        return catalog.classes.methods(owner).stream()
                .filter(method -> Symbol.of(method).equals(initializerOf(owner))
                        || Symbol.of(method).name().equals(getter))
                .toList();
    }

    @Override
    public @Nullable String changeTo(Field field) {
        return state == null
                ? null
                : state.changedFields().get(field.getDeclaringClass().getName() + "." + field.getName());
    }

    @Override
    public void passingMemosOf(Field constant) {
        if (state != null) {
            state.passedMemos.add(constant.getDeclaringClass().getName() + "." + constant.getName());
        }
    }

    @Override
    public boolean hasChanges() {
        return state != null && !state.changedUnderCalls().isEmpty();
    }

    @Override
    public @Nullable String changeBehind(Object owner, Method getter, boolean wasPassed) {
        Set<String> holders = state == null || wasPassed ? Set.of() : state.fieldsHolding(owner);
        if (state == null || (holders.isEmpty() && !wasPassed)) {
            return null;
        }
        return Stream.concat(holders.stream(), readBy(getter).stream().map(field -> field.owner() + "." + field.name()))
                .map(state.changedUnderCalls()::get)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Override
    public boolean seesDrawnOrders() {
        Boolean known = seesDrawnOrders;
        if (known == null) {
            seesDrawnOrders = known = !isWorker
                    && state == null
                    && catalog.isKeptAsTrue("a client goes through tables", clientCalls::mayTraverseTables);
        }
        return known;
    }

    @Override
    public boolean isCalledByClient(Method method) {
        return clientCalls.mayInclude(symbolOf(method));
    }

    @Override
    public Set<ProgramClasses.StaticField> lazilySharedBy(Method function) {
        Symbol caller = symbolOf(function);
        List<Symbol> fields = catalog.classes.isBundled(caller.owner())
                ? StaticReads.of(catalog, caller).stream()
                        .filter(field -> catalog.authored.contains(field.owner()))
                        .toList()
                : List.of();
        boolean isShared = !fields.isEmpty()
                && catalog.isKeptAsTrue(
                        "a client fills for " + caller,
                        () -> StaticReads.reachOf(catalog, caller).methods.values().stream()
                                .anyMatch(method ->
                                        FieldUse.mayFillLazily(method) && clientCalls.mayInclude(Symbol.of(method))));
        return isShared ? named(fields.stream()) : Set.of();
    }

    @Override
    public String memoizedIn(Object constant) {
        return isWorker || state != null ? "" : digestOfMemos(constant, (memos, _) -> memos.filled(), this::doubtedIn);
    }

    /** The entries of a constant's caches that a client could have changed. */
    private LoadedEntries.Picked doubtedIn(Memos memos) {
        Function<Object, Map<?, ?>> doubted = cache -> Contents.isCache(cache) && exempt.storesIn(cache.getClass(), "")
                ? Map.of() // They are in the constant's digest.
                : entries.inDoubt(cache, exempt.mayFillOtherwise(cache));
        Set<Object> named = Collections.newSetFromMap(new IdentityHashMap<>());
        LoadedEntries.Picked picked = entries.pick(memos.caches(), doubted, FingerprintText.MOST_CHARS, named::add);
        for (Object cache : memos.keyed()) {
            if (!named.contains(cache) && !doubted.apply(cache).isEmpty()) {
                throw new Refusal(
                        "it holds a constant with a cache that your process has filled, whose values cannot all"
                                + " be compared with a worker's. Empty it before the call, or mark it @Cache if it never changes"
                                + " an answer");
            }
        }
        return picked;
    }

    @Override
    public boolean hasMemoized(Object constant, String sent) {
        return sent.equals(digestOfMemos(
                constant,
                FingerprintText.filledIn(sent),
                memos -> entries.load(memos.caches(), FingerprintText.keysIn(sent))));
    }

    private String digestOfMemos(
            Object constant, BiFunction<Memos, Integer, BitSet> filled, Function<Memos, LoadedEntries.Picked> picked) {
        try {
            Memos memos = Fingerprint.of(contents, constant).memos();
            return FieldDigests.digestOfValues(contents, memos, filled)
                    + FieldDigests.digestOfEntries(contents, picked.apply(memos));
        } catch (Contents.Unreadable e) {
            throw new Refusal("it holds a constant that has memoized a " + e.getMessage() + ", which cannot be compared"
                    + " with a worker's. Pass what the function needs by itself");
        }
    }

    @Override
    public boolean initializerUses(String user, String used) {
        return usedByInitializer
                .computeIfAbsent(user.replace('.', '/'), this::classesUsedBy)
                .contains(used.replace('.', '/'));
    }

    /** Follows each call to the method that it names. More would make nearly every class use every other. */
    private Set<String> classesUsedBy(String type) {
        Set<String> used = new HashSet<>();
        Queue<Symbol> open = new ArrayDeque<>(List.of(initializerOf(type)));
        Set<Symbol> seen = new HashSet<>(open);
        while (!open.isEmpty()) {
            Symbol next = open.remove();
            MethodModel method = catalog.classes.isBundled(next.owner()) ? catalog.classes.resolve(next) : null;
            if (method != null && (next.owner().equals(type) || !catalog.isOpaque(next.owner()))) {
                Facts facts = catalog.facts(method);
                facts.calls().filter(seen::add).forEach(open::add);
                Stream.concat(facts.calls(), facts.fields.stream())
                        .flatMap(member -> catalog.classes.isBundled(member.owner())
                                ? catalog.classes.ancestors(member.owner()).stream()
                                : Stream.empty())
                        .filter(used::add)
                        .map(ValueStatics::initializerOf)
                        .filter(seen::add)
                        .forEach(open::add);
            }
        }
        return used;
    }

    private static Symbol initializerOf(String type) {
        return new Symbol(type, ConstantDescs.CLASS_INIT_NAME, "()V");
    }

    @Override
    public Set<ProgramClasses.StaticField> readBy(Method function) {
        return named(StaticReads.all(catalog, symbolOf(function), false).stream());
    }

    @Override
    public boolean leadsToFirstAnswer(Method function) {
        Symbol caller = symbolOf(function);
        return StaticReads.reachOf(catalog, caller).methods.entrySet().stream()
                .anyMatch(method -> !method.getKey().equals(caller) && Classes.acceptsFirstAnswer(method.getValue()));
    }

    @Override
    public boolean mayCall(Method function, Method callee) {
        return possibleCalls.computeIfAbsent(List.of(function, callee), _ -> {
            if (!catalog.classes.isBundled(symbolOf(function).owner())) {
                return false;
            }
            Reach reach = StaticReads.reachOf(catalog, symbolOf(function));
            Symbol called = symbolOf(callee);
            return catalog.isOpaque(called.owner())
                    || reach.methods.containsKey(called)
                    || reach.callsLibraries()
                    || reach.coversWhole(called.owner());
        });
    }

    /** A large library's code is not read, so it may make any exception. So may reflection. */
    @Override
    public boolean mayThrowParts(Method function) {
        Reach reach = StaticReads.reachOf(catalog, symbolOf(function));
        return reach.methods.values().stream()
                        .anyMatch(method -> StaticReads.namesLibrary(catalog, catalog.facts(method)))
                || reach.instantiated().anyMatch(this::isExceptionWithParts);
    }

    private boolean isExceptionWithParts(String type) {
        Set<String> ancestors = catalog.classes.ancestors(type);
        return ancestors.contains(THROWABLE)
                && ancestors.stream()
                        .filter(owner -> !owner.equals(THROWABLE))
                        .flatMap(owner -> Stream.ofNullable(catalog.classes.model(owner)))
                        .flatMap(model -> model.fields().stream())
                        .anyMatch(field -> !field.flags().has(AccessFlag.STATIC)
                                && !field.fieldTypeSymbol().isPrimitive()
                                && !field.fieldTypeSymbol().equals(ConstantDescs.CD_String));
    }

    private static Set<ProgramClasses.StaticField> named(Stream<Symbol> fields) {
        return fields.map(field -> new ProgramClasses.StaticField(field.owner().replace('/', '.'), field.name()))
                .collect(Collectors.toSet());
    }

    private static Symbol symbolOf(Method method) {
        return new Symbol(
                method.getDeclaringClass().getName().replace('.', '/'),
                method.getName(),
                MethodType.methodType(method.getReturnType(), method.getParameterTypes())
                        .descriptorString());
    }

    @Override
    public @Nullable String fillerOf(Field field) {
        return exempt.getterOf(new Symbol(
                field.getDeclaringClass().getName().replace('.', '/'),
                field.getName(),
                field.getType().descriptorString()));
    }

    @Override
    public Object reader() {
        Scope scope = Guard.isInstalled() ? Scope.current() : null;
        return scope == null ? Thread.currentThread() : scope;
    }
}
