package dev.knotwork.code.load;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.bundle.Bundle;
import dev.knotwork.code.bundle.Salts;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.firstanswer.FirstAnswerCallers;
import dev.knotwork.code.hooks.Dispatcher;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.code.hooks.Step;
import dev.knotwork.code.hooks.Watch;
import dev.knotwork.code.identity.Identities;
import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.CacheHolders;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.settings.Sought;
import dev.knotwork.code.statics.Doubts;
import dev.knotwork.code.statics.FingerprintText;
import dev.knotwork.code.statics.StaticChecks;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.guard.runtime.StaticState;
import dev.knotwork.values.Key;
import dev.knotwork.values.content.ChunkStore;
import dev.knotwork.values.content.Origins;
import dev.knotwork.values.form.Values;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A bundle, loaded and woven so that its calls go to a dispatcher. Programs share no classes or static state, and one
 * is unloaded once nothing refers to it. Any thread may use it.
 */
public final class Program {
    private static final Pattern EARLIER = Pattern.compile("(.*)" + Ages.AGE + "(-?\\d+)");

    private static final Pattern WATCHED = Pattern.compile(".*" + Symbol.WATCH + "(\\d{1,18}-\\d{1,18}\\??)");

    private final Bundle bundle;
    private final Classes classes;
    private final FirstAnswerCallers firstAnswerCallers;
    private final Origins.Cuts cuts;
    private final ProgramLoader loader;
    private final Values values;
    private final Identities identities;
    private final StaticChecks statics;
    private final Set<Symbol> called = ConcurrentHashMap.newKeySet();
    private final Set<Symbol> sent = ConcurrentHashMap.newKeySet();
    private final boolean runsMain;
    private final Map<String, Routine> routines = new ConcurrentHashMap<>();
    private volatile Bundle published;
    private volatile @Nullable Boolean readsOutside;

    private Program(Bundle bundle, ChunkStore chunks, Dispatcher dispatcher, boolean fetched) {
        this.bundle = bundle;
        this.published = bundle;
        this.classes = bundle.classes();
        Catalog catalog = bundle.catalog();
        this.firstAnswerCallers = bundle.firstAnswerCallers();
        this.cuts = bundle.salts().cuts();
        CodeCheck codeCheck = new CodeCheck(catalog, dispatcher);
        // Only the patched JDK reports what is read from a jar without asking the loader.
        Supplier<Identities> analyse =
                () -> new Identities(bundle, catalog, codeCheck.methods::coverOf, fetched && Guard.isInstalled());
        // Where a bundle is made, its catalog also serves those with other salts.
        this.identities = fetched ? classes.analysis(Identities.class, analyse) : analyse.get();
        this.loader = new ProgramLoader(
                bundle,
                fetched ? StaticState.Place.WORKER : StaticState.Place.MAIN,
                catalog,
                fetched ? identities::coversLoading : _ -> true,
                codeCheck,
                dispatcher,
                this::routine);
        this.runsMain = !fetched;
        this.statics = new StaticChecks(catalog, loader);
        this.values = ProgramValues.of(bundle, loader, chunks);
        loader.staticState().setDefaults(bundle::environmentNow);
        loader.values = values;
    }

    /** Fetches a published bundle. This blocks until all of it is here, so that loading a class never has to. */
    public static Program load(Key bundle, ChunkStore chunks, Dispatcher dispatcher) {
        return new Program(Bundle.fetch(bundle, chunks), chunks, dispatcher, true);
    }

    /** Loads a bundle in the process that made it. */
    public static Program load(Bundle bundle, ChunkStore chunks, Dispatcher dispatcher) {
        return new Program(bundle, chunks, dispatcher, false);
    }

    public boolean isSameCodeUnderOtherSalts(Program other) {
        return bundle.libraries().equals(other.bundle.libraries())
                && !bundle.salts().equals(other.bundle.salts());
    }

    /** The key under which its calls are sent. */
    public Key bundle() {
        return published.key();
    }

    /**
     * Makes sure that the cluster has it, as it is with these salts, and sends its later calls under that key.
     *
     * @param onDrop is first given the name of a newly dropped function, if its calls so far may have used one
     */
    public void publish(ChunkStore chunks, Salts salts, Consumer<String> onDrop) {
        published.droppedAmong(sent, salts).ifPresent(onDrop);
        Bundle now = bundle.with(salts);
        now.publish(chunks);
        published = now;
    }

    /** Whether this process's environment is still the one that was published. */
    public boolean isCurrent() {
        return published.isCurrent();
    }

    /** Its class loader, which should be the context class loader of a thread that runs its code. */
    public ClassLoader loader() {
        return loader;
    }

    public Values values() {
        return values;
    }

    /** The method with this {@link Routine#name}, which need not be a {@code @Knot} function. */
    public Routine routine(String name) {
        Routine known = routines.get(name);
        if (known != null) {
            return known;
        }
        if (FingerprintText.hasFingerprint(name)) {
            return routine(FingerprintText.withoutFingerprint(name));
        }
        Matcher earlier = EARLIER.matcher(name);
        int age = earlier.matches() ? Integer.parseInt(earlier.group(2)) : 0;
        String ageless = age == 0 ? name : earlier.group(1);
        Matcher watched = WATCHED.matcher(ageless);
        Watch watch = watched.matches() ? Watch.parse(watched.group(1)) : null;
        Symbol named = Symbol.parse(ageless);
        MethodModel method = classes.isBundled(named.owner()) ? classes.resolve(named) : null;
        if (method == null
                || method.code().isEmpty()
                || !classes.isBundled(Symbol.of(method).owner())) {
            throw new KnotworkException("The program has no method " + name
                    + ". To call a method of the JDK or a constructor, write a lambda that does so.");
        }
        Symbol declared = Symbol.of(method);
        boolean knot =
                Classes.isKnot(method) && (watch == null || !method.flags().has(AccessFlag.BRIDGE));
        boolean isStatic = method.flags().has(AccessFlag.STATIC);
        if (!isStatic && !knot && watch == null) {
            throw new KnotworkException(
                    declared.label() + " needs an object, so it cannot be sent to a cluster. Copy the"
                            + " fields that it uses into local variables, and use those in a lambda.");
        }
        Routine routine = new LoadedRoutine(this, declared, knot, isStatic, age, watch);
        return routines.computeIfAbsent(routine.name(), _ -> routine);
    }

    /** Whether a routine's name is that of the step {@link Step#DRAFTING}. */
    public static boolean isDrafting(String name) {
        if (!name.contains(Ages.AGE)) {
            return false;
        }
        Matcher earlier =
                EARLIER.matcher(FingerprintText.hasFingerprint(name) ? FingerprintText.withoutFingerprint(name) : name);
        return earlier.matches() && Ages.stepAt(Integer.parseInt(earlier.group(2))) == Step.DRAFTING;
    }

    /** The name of the jar's Main-Class. */
    public String mainClass() {
        if (bundle.mainClass().isEmpty()) {
            throw new KnotworkException(
                    "The jar's manifest has no Main-Class. Build it with `jar --main-class NAME`, or the like.");
        }
        return bundle.mainClass();
    }

    /** Runs {@code main} on this thread as the {@code java} launcher would, and throws what it throws. */
    public void runMain(String[] args) throws Throwable {
        Thread thread = Thread.currentThread();
        ClassLoader previous = thread.getContextClassLoader();
        thread.setContextClassLoader(loader);
        try {
            Launcher.run(loader, mainClass(), args);
        } finally {
            thread.setContextClassLoader(previous);
        }
    }

    String withFingerprint(Symbol method, String routine) {
        if (!sent.contains(method)) {
            sent.add(method);
        }
        return statics.withFingerprint(
                routine, () -> !bundle.isCurrent(), loader.staticState().changedFields());
    }

    /** It initializes the fields' classes. */
    @Nullable
    Doubts compareStatics(String sent) {
        return FingerprintText.hasFingerprint(sent)
                ? loader.asContext(() -> Optional.ofNullable(statics.comparison.compare(sent)))
                        .orElse(null)
                : null;
    }

    void checkInitializers(Symbol function) {
        if (!runsMain) {
            statics.checkInitializers(function);
        }
    }

    void checkLibraryInitializers(Symbol function) {
        statics.checkLibraryInitializers(function, loader.staticState());
    }

    void checkStatics(Symbol function) {
        if (runsMain) {
            if (!called.contains(function) && called.add(function)) {
                loader.staticState()
                        .setReadByCalls(field -> called.stream().anyMatch(each -> statics.reads(each, field)));
            }
            statics.checkUnchanged(function, loader.staticState().changedFields());
        }
        if (loader.hasBound) {
            statics.checkUnbound(function);
        }
        checkDigests(function, "is called while its caller has input in");
    }

    void checkDigests(Symbol function, String deed) {
        for (String field : loader.staticState().digests.unfinished()) {
            if (statics.reads(function, field)) {
                throw Machine.refuseIn(
                        loader,
                        function.label() + " " + deed + " the MessageDigest of the thread-local " + field
                                + ". Each call has a thread of its own, so that input would be lost. Call digest() or"
                                + " reset() first, or use a new MessageDigest.");
            }
        }
    }

    /** Whether a call of a function, or of one that overrides it, may reach a first answer. */
    public boolean dependsOnFiles(Method function) {
        int modifiers = function.getModifiers();
        if (!Modifier.isStatic(modifiers)
                && !Modifier.isFinal(modifiers | function.getDeclaringClass().getModifiers())) {
            return readsOutside();
        }
        return routine(Routine.nameOf(function)).mayReadOutside();
    }

    /** Whether it marks a field {@code @Cache}, or lists a field or a class that has one. Nothing checks what those hold. */
    public boolean hasOwnCaches() {
        return !CacheHolders.of(bundle.catalog()).names().isEmpty();
    }

    /** Whether one of those caches may exist, or be made after a collection. If not, this copy holds nothing of a run's. */
    public boolean mayHaveMadeCaches() {
        return loader.mayCleanUp
                || CacheHolders.of(bundle.catalog()).names().stream().anyMatch(loader::hasInitialized);
    }

    /** Whether any of its functions accepts its first answer. */
    public boolean readsOutside() {
        Boolean known = readsOutside;
        if (known == null) {
            readsOutside = known = classes.functions().stream().map(Symbol::of).anyMatch(this::acceptsFirstAnswer);
        }
        return known;
    }

    boolean acceptsFirstAnswer(Symbol function) {
        return Classes.acceptsFirstAnswer(Objects.requireNonNull(classes.resolve(function)));
    }

    int atOnce(Symbol function) {
        return Classes.atOnce(Objects.requireNonNull(classes.resolve(function)));
    }

    /** A function's identity, once all is ready to stamp its results. */
    Key identityOf(Symbol function) {
        if (identities.soughtBy(function) != Sought.NOTHING) {
            Objects.requireNonNull(loader.lookups()).prepare();
        }
        return identities.of(function);
    }

    ProgramLoader programLoader() {
        return loader;
    }

    FirstAnswerCallers firstAnswerCallers() {
        return firstAnswerCallers;
    }

    Origins.Cuts cuts() {
        return cuts;
    }

    Salts salts() {
        return bundle.salts();
    }

    Identities identities() {
        return identities;
    }
}
