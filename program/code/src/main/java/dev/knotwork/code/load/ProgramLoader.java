package dev.knotwork.code.load;

import dev.knotwork.Contained;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.ahead.Containable;
import dev.knotwork.code.ahead.ProgramCode;
import dev.knotwork.code.branch.Branching;
import dev.knotwork.code.branch.ClassInitializers;
import dev.knotwork.code.branch.DefinedClasses;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.BundleLoader;
import dev.knotwork.code.classfile.CodeAnnotations;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.deadlock.Suspects;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Hooks;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.code.inputs.CallSites;
import dev.knotwork.code.inputs.Lookups;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.inputs.NarrowContext;
import dev.knotwork.code.inputs.ReadingSites;
import dev.knotwork.code.inputs.Registrars;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Caches;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.InterruptUse;
import dev.knotwork.code.settings.Findable;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.code.weave.Weaver;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.Initializers;
import dev.knotwork.guard.runtime.Readings;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.weave.WriteChecks;
import dev.knotwork.values.form.Immutability;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.program.Generators;
import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.MethodModel;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Weaves one bundle's classes as they load, and is their way to the program that they belong to. */
final class ProgramLoader extends BundleLoader
        implements Hooks.Host, GuardedLoader, Generators, Machine.Owner, Suspects.Owner, ProgramCode, DefinedClasses {
    private final Classes classes;

    static {
        registerAsParallelCapable();
    }

    private final Weaver weaver;
    private final ClassInitializers initializers;
    final InterruptUse interruptUse;
    private final Caches caches;
    private final Branching branching;
    private final Dispatcher dispatcher;
    private final Function<String, Routine> routines;
    private final StaticState staticState;
    private final Suspects suspects;
    private final @Nullable Machine machine;
    private final MethodHandles.Lookup lookup;

    /** See {@link ByNameCheck}. */
    final Predicate<String> mayLoadByName;

    final CodeCheck codeCheck;

    /** It is set once the program has its values, which need this loader. */
    volatile @Nullable Values values;

    /** Few programs bind a scoped value, and this spares the rest a check in each call. */
    volatile boolean hasBound;

    ProgramLoader(
            Bundle bundle,
            StaticState.Place place,
            Catalog catalog,
            Predicate<String> mayLoadByName,
            CodeCheck codeCheck,
            Dispatcher dispatcher,
            Function<String, Routine> routines) {
        super(bundle);
        setDefaultAssertionStatus(bundle.environment().enablesAssertions());
        this.weaver = new Weaver(bundle.classes());
        this.initializers = new ClassInitializers(bundle.classes(), this);
        this.interruptUse = catalog.analysis(InterruptUse.class, InterruptUse::new);
        this.caches = catalog.caches();
        this.mayLoadByName = mayLoadByName;
        this.codeCheck = codeCheck;
        this.dispatcher = dispatcher;
        this.routines = routines;
        classes = bundle.classes();
        Predicate<String> isOwn = name -> classes.authored().contains(name.replace('.', '/'));
        Set<String> vouched = Set.copyOf(classes.listedIn(StaticChecks.VOUCHED));
        this.machine = place == StaticState.Place.WORKER
                ? new Machine(
                        bundle.environment(),
                        bundle.salts().heap(),
                        isOwn,
                        classes,
                        catalog::usesCache,
                        catalog.analysis(Findable.class, _ -> new Findable(bundle.searchPath(), catalog)),
                        catalog.analysis(Registrars.class, Registrars::new),
                        dispatcher.runningCall())
                : null;
        this.staticState = new StaticState(place, isOwn, vouched);
        this.suspects = new Suspects(this, bundle.key(), staticState, place);
        this.branching = new Branching(dispatcher, staticState);
        try (InputStream in = Objects.requireNonNull(Hooks.class.getResourceAsStream("Hooks.class"))) {
            byte[] hooks = in.readAllBytes();
            lookup = (MethodHandles.Lookup) defineClass(Hooks.class.getName(), hooks, 0, hooks.length)
                    .getMethod("lookup")
                    .invoke(null);
        } catch (IOException | ReflectiveOperationException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public @Nullable Values values() {
        return values;
    }

    @Override
    public boolean isWorker() {
        return machine != null;
    }

    @Override
    public @Nullable Lookups lookups() {
        return machine == null ? null : machine.lookups;
    }

    /** Whether a class's initializer has run, which it must have before there is any object of it. */
    boolean hasInitialized(String internalName) {
        Class<?> type = findLoadedClass(internalName.replace('/', '.'));
        return type != null && (!Guard.isInstalled() || Initializers.hasFinished(type));
    }

    @Override
    protected boolean weaves() {
        return true;
    }

    MethodHandles.Lookup lookupIn(Class<?> type) throws IllegalAccessException {
        return MethodHandles.privateLookupIn(type, lookup);
    }

    @Override
    public StaticState staticState() {
        return staticState;
    }

    @Override
    public byte[] withChecks(byte[] generated) {
        return WriteChecks.weave(ReadingSites.weave(generated));
    }

    @Override
    public int compiledModifiers(Method method) {
        String owner = method.getDeclaringClass().getName().replace('.', '/');
        if (method.getDeclaringClass().isHidden() || !classes.isBundled(owner)) {
            return method.getModifiers();
        }
        Symbol member = Symbol.of(method);
        MethodModel compiled = classes.declared(owner, member.name(), member.descriptor());
        if (compiled == null) {
            return method.isSynthetic() ? ADDED : method.getModifiers();
        }
        return compiled.flags().flagsMask();
    }

    @Override
    public @Nullable Object taskOwner() {
        return codeCheck.coveredHere();
    }

    @Override
    public void checkReflection(Class<?> type, boolean onlyOutline) {
        codeCheck.reflecting(type, onlyOutline);
    }

    @Override
    public void noteNeighbours(Class<?> type, @Nullable Object found) {
        codeCheck.lookedAround(type, found);
    }

    @Override
    public void noteOwnerAsked(Class<?> type) {
        codeCheck.askedForOwner(type);
    }

    @Override
    public Suspects suspects() {
        return suspects;
    }

    @Override
    public @Nullable Machine machine() {
        return machine;
    }

    @Override
    public Dispatcher dispatcher() {
        return dispatcher;
    }

    @Override
    public Routine routine(String name) {
        return routines.apply(name);
    }

    @Override
    public Contained<?> contain(Supplier<?> work, Watch watch) throws Throwable {
        return Containable.run(work, watch, dispatcher());
    }

    @Override
    public Symbol originalOf(Symbol method) {
        return classes.resolve(method) != null
                ? method
                : classes.methods(method.owner()).stream()
                        .filter(Facts::isLambda)
                        .map(Symbol::of)
                        .filter(each -> each.name().equals(method.name()))
                        .findFirst()
                        .orElse(method);
    }

    @Override
    public Branching branching() {
        return branching;
    }

    @Override
    public void binding() {
        if (!hasBound) {
            hasBound = true;
        }
    }

    @Override
    public boolean isAuthored(Class<?> type) {
        return classes.authored().contains(type.getName().replace('.', '/'));
    }

    @Override
    public boolean hasNativeMethods(Class<?> type) {
        return !type.isHidden()
                && !type.isArray()
                && classes.methods(type.getName().replace('.', '/')).stream()
                        .anyMatch(method -> method.flags().has(AccessFlag.NATIVE));
    }

    @Override
    public ClassInitializers initializers() {
        return initializers;
    }

    @Override
    public boolean isUnseeded(Object object) {
        return Readings.mustNotBeCopied(object);
    }

    @Override
    public boolean isImmutable(Object object) {
        Values known = values;
        return known != null && Immutability.isImmutable(object, known);
    }

    /** Few classes are asked for, so they are woven again and not kept. */
    @Override
    public byte @Nullable [] definedBytes(Class<?> type) {
        byte[] bytes = classFile(type.getName().replace('.', '/'));
        return bytes == null ? null : prepare(type.getName(), () -> bytes);
    }

    @Override
    public byte[] prepare(String name, Supplier<byte[]> compiled) {
        String internal = name.replace('.', '/');
        Supplier<byte[]> woven = () -> caches.woven(internal, "", () -> weave(name, compiled.get()));
        try {
            // These steps depend on the environment and the process, and add no write.
            if (machine == null) {
                return caches.woven(internal, ";main", () -> weaver.checkStarts(woven.get(), initializers));
            }
            byte[] adapted = CallSites.adapt(machine, weaver.classFile(), woven.get());
            return codeCheck.methods.weave(
                    name, hasNarrowContext() ? NarrowContext.adapt(weaver.classFile(), adapted) : adapted);
        } catch (IllegalArgumentException e) {
            throw new KnotworkException("Cannot prepare " + name + " to run on a cluster: " + e.getMessage()
                    + ". If a method or initializer is close to the JVM's limit of 64 KB, split it.");
        }
    }

    /** The steps that depend only on the bundle's classes. */
    private byte[] weave(String name, byte[] bytes) {
        byte[] woven = weaver.weave(CodeAnnotations.hide(Guard.isInstalled() ? ReadingSites.weave(bytes) : bytes));
        if (!classes.authored().contains(name.replace('.', '/'))) {
            woven = ByNameCheck.weave(name, woven);
        }
        return Guard.isInstalled() ? WriteChecks.weave(woven) : woven;
    }
}
