package dev.knotwork.code;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.branch.Branching;
import dev.knotwork.code.branch.ClassInitializers;
import dev.knotwork.code.classfile.CodeAnnotations;
import dev.knotwork.code.deadlock.Suspects;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.inputs.CallSites;
import dev.knotwork.code.inputs.Findable;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.inputs.NarrowContext;
import dev.knotwork.code.inputs.ReadingSites;
import dev.knotwork.code.inputs.Registrars;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Caches;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.InterruptUse;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.code.weave.Weaver;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.Initializers;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.guard.weave.WriteChecks;
import dev.knotwork.values.form.Values;
import java.lang.invoke.MethodHandles;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Weaves the classes of one copy of a program as they load, and has all that belongs to that copy. */
final class ProgramLoader extends WovenLoader {
    static {
        registerAsParallelCapable();
    }

    private final Weaver weaver;
    final ClassInitializers initializers;
    final InterruptUse interruptUse;
    private final Caches caches;
    final Branching branching;
    final Dispatcher dispatcher;
    final Function<String, Routine> routines;
    final StaticState staticState;
    final Suspects suspects;
    final @Nullable Machine machine;
    private final MethodHandles.Lookup lookup;

    /** Null if it defines its libraries' classes itself. */
    final @Nullable LibraryLoader libraries;

    /** See {@link ByNameCheck}. */
    final Predicate<String> mayLoadByName;

    final CodeCheck codeCheck;

    /** It is set once the program has its values, which need this loader. */
    volatile @Nullable Values values;

    /** Few programs bind a scoped value, and this spares the rest a check in each call. */
    volatile boolean hasBound;

    /** @param inherited the libraries of a copy that has been unloaded, if they fit this one */
    ProgramLoader(
            Bundle bundle,
            StaticState.Place place,
            Catalog catalog,
            Predicate<String> mayLoadByName,
            CodeCheck codeCheck,
            Dispatcher dispatcher,
            Function<String, Routine> routines,
            @Nullable LibraryLoader inherited) {
        super(bundle);
        this.weaver = new Weaver(bundle.classes());
        this.initializers = new ClassInitializers(bundle.classes(), this);
        this.interruptUse = catalog.analysis(InterruptUse.class, InterruptUse::new);
        this.caches = catalog.caches();
        this.mayLoadByName = mayLoadByName;
        this.codeCheck = codeCheck;
        this.dispatcher = dispatcher;
        this.routines = routines;
        Classes classes = bundle.classes();
        Predicate<String> isOwn = name -> classes.authored().contains(name.replace('.', '/'));
        Set<String> vouched = Set.copyOf(classes.listedIn(StaticChecks.VOUCHED));
        this.machine = place == StaticState.Place.WORKER
                ? new Machine(
                        bundle.environment(),
                        isOwn,
                        classes,
                        catalog::usesCache,
                        catalog.analysis(Findable.class, _ -> new Findable(bundle.searchPath(), catalog)),
                        catalog.analysis(Registrars.class, Registrars::new),
                        dispatcher)
                : null;
        this.staticState = inherited == null ? new StaticState(place, isOwn, vouched) : inherited.staticState();
        this.suspects = new Suspects(this, bundle.key(), staticState, place);
        this.branching = new Branching(dispatcher, staticState);
        this.lookup = defineHooks();
        if (inherited != null) {
            this.libraries = inherited;
            inherited.passTo(this, isOwn);
        } else {
            this.libraries = machine != null && LibraryLoader.suits(bundle) ? new LibraryLoader(this) : null;
        }
    }

    @Override
    public ProgramLoader ofProgram() {
        return this;
    }

    @Override
    public boolean servesOneCopy() {
        return true;
    }

    @Override
    protected Class<?> findClass(String name) throws ClassNotFoundException {
        return libraries != null && libraries.defines(name) ? libraries.loadClass(name) : super.findClass(name);
    }

    @Override
    public long definedBytes() {
        return super.definedBytes()
                + (libraries != null && libraries.ofProgram() == this ? libraries.definedBytes() : 0);
    }

    /** Whether a class's initializer has run, which it must have before there is any object of it. */
    boolean hasInitialized(String internalName) {
        Class<?> type = findLoadedClass(internalName.replace('/', '.'));
        return type != null && (!Guard.isInstalled() || Initializers.hasFinished(type));
    }

    Bundle bundle() {
        return bundle;
    }

    MethodHandles.Lookup lookupIn(Class<?> type) throws IllegalAccessException {
        return MethodHandles.privateLookupIn(
                type, type.getClassLoader() instanceof LibraryLoader other ? other.lookup : lookup);
    }

    @Override
    byte[] prepare(String name, Supplier<byte[]> compiled) {
        String internal = name.replace('.', '/');
        Supplier<byte[]> woven = () -> caches.woven(internal, "", () -> weave(name, compiled.get()));
        try {
            // These steps depend on the environment and the process, and add no write.
            if (machine == null) {
                return caches.woven(internal, ";main", () -> weaver.checkStarts(woven.get(), initializers));
            }
            byte[] adapted = CallSites.adapt(machine, weaver.classFile(), woven.get());
            if (libraries != null && !libraries.defines(name)) {
                machine.traces.defining(adapted);
            }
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
        if (!bundle.classes().authored().contains(name.replace('.', '/'))) {
            woven = ByNameCheck.weave(name, woven);
        }
        return Guard.isInstalled() ? WriteChecks.weave(woven) : woven;
    }
}
