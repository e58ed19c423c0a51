package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.library.Library;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.code.settings.Findable;
import dev.knotwork.code.settings.LookedUp;
import dev.knotwork.code.settings.Stamps;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.call.LocalFailure;
import java.io.File;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The machine as one program sees it on a worker. A setting is what {@code main} would get, and is noted in the
 * program's {@link Stamps}, or else {@link Outside} decides it. A change of the JVM stays within the program, or is refused.
 */
public final class Machine {
    private static final String UNSEEN =
            "The worker cannot see there what your process sees. Read it in main, and pass it as an argument.";

    /** The class loader of a program. */
    public interface Owner {
        /** Null in the process that runs {@code main}, whose machine is the real one. */
        @Nullable
        Machine machine();
    }

    final RunningCall call;
    final Environment environment;
    final Defaults defaults;
    final Faults faults;
    public final OutsideUse outsideUse;
    final Outside outside = new Outside(this);
    public final Lookups lookups;
    public final ClientOrders orders;
    public final NullMessages nullMessages;
    public final Footnotes footnotes;
    private final NativeLibraries nativeLibraries;
    private final List<Library> libraries;
    private final JarFileSystems fileSystems = new JarFileSystems(this);
    final Registrations registrations;
    final Registries registries = new Registries(this);

    final MachineDescription description = new MachineDescription(this);
    final InstalledProviders providers;
    final CopiedFiles copies = new CopiedFiles(this);
    private final Classes classes;
    private final Predicate<String> isOwn;
    private final Stamps stamps;
    private final Settings settings = new Settings(this);

    public final FirstAnswerReads firstAnswerReads;
    private final FileAccess files = new FileAccess(this);

    /** Whether it has been noted that its results hold only for this year. */
    volatile boolean followsYear;

    /**
     * @param isOwn whether the program's authors wrote the class with this binary name
     * @param usesCache whether a method's own code names a field that is declared a cache
     *  @throws KnotworkException if the two JVMs were started with settings that change the JDK's answers
     */
    public Machine(
            Environment environment,
            String heapOfWorkers,
            Predicate<String> isOwn,
            Classes classes,
            Predicate<Symbol> usesCache,
            Findable findable,
            Registrars registrars,
            RunningCall call) {
        Settings.checkStartUp(environment);
        this.call = call;
        this.stamps = new Stamps(environment, new LookedUp(findable::digests));
        this.lookups = new Lookups(findable, stamps);
        this.registrations = new Registrations(this, registrars);
        this.nullMessages = new NullMessages(call);
        this.nativeLibraries = new NativeLibraries(
                this, findable.libraries(), !classes.vouched().isEmpty());
        this.footnotes = new Footnotes(nullMessages, nativeLibraries, call, environment, heapOfWorkers, findable);
        this.libraries = findable.libraries();
        this.isOwn = isOwn;
        this.classes = classes;
        this.firstAnswerReads = new FirstAnswerReads(this, usesCache);
        this.providers = new InstalledProviders(this, name -> {
            lookups.resource(name);
            return findable.linesOf(name);
        });
        this.environment = environment;

        this.defaults = new Defaults(this);
        this.faults = new Faults(this);
        this.orders = new ClientOrders(this, environment);
        this.outsideUse = new OutsideUse(call);
        InputHandler.install();
    }

    /** The machine of a program's loader, or of one that the program has made. */
    static @Nullable Machine of(@Nullable ClassLoader loader) {
        for (ClassLoader next = loader; next != null; next = next.getParent()) {
            if (next instanceof Owner owner) {
                return owner.machine();
            }
        }
        return null;
    }

    /** The call that this thread works for in a loader's program. It is null but on a worker. */
    public static @Nullable RunningCall callIn(ClassLoader loader) {
        Machine machine = of(loader);
        return machine == null ? null : machine.call;
    }

    /** Fails the call that this thread works for in a program, even if the error is caught. */
    public static KnotworkException refuseIn(ClassLoader program, String message) {
        Machine machine = of(program);
        return machine == null ? new KnotworkException(message) : machine.refuse(message);
    }

    public Stamps stamps() {
        return stamps;
    }

    public Faults faults() {
        return faults;
    }

    @Nullable
    Object answer(Asker asker, Source source, @Nullable Object first, @Nullable Object second) {
        return switch (source) {
            case ZONE,
                    ZONE_RULES,
                    ZONE_NAMES,
                    LOCALE,
                    CHARSET,
                    LINE_SEPARATOR,
                    CORES,
                    PARALLELISM,
                    STREAM_PARTS,
                    HEAP -> asker.inLogger() ? PROCEED : defaults.read(asker, source, first);
            case POOL_PARALLELISM ->
                asker.isDirect(ForkJoinPool.class.getName()::equals)
                        ? answer(asker, Source.PARALLELISM, null, null)
                        : PROCEED;
            case THREAD_NAME -> JvmState.threadName(asker);
            case PROCESS_ID -> JvmState.process(asker);
            case MEMORY_IN_USE -> JvmState.memoryInUse(asker);
            case INSTALLED_PROVIDERS -> providers.check(asker, first);
            case UNLISTED -> JvmState.other(asker);
            case SECURITY_PROPERTY -> first == null ? PROCEED : SecurityProperties.check(asker, (String) first);
            case SET_ZONE, SET_LOCALE -> defaults.set(asker, source, first, second);
            case PROPERTY -> settings.property(asker, (String) first, (String) second);
            case PROPERTIES -> settings.properties(asker);
            case SET_PROPERTY -> settings.setProperty(asker, (String) first, (String) second);
            case VARIABLE -> settings.variable(asker, (String) first);
            case VARIABLES ->
                first instanceof ProcessBuilder process
                        ? settings.variablesOf(asker, process)
                        : settings.variables(asker);
            case READ_FILE,
                    WRITE_FILE,
                    OPEN_FILE,
                    CREATE_FILE,
                    LIST_FOLDER,
                    MEASURE_FILE,
                    TEST_FILE,
                    DELETE_FILE,
                    MOVE_FILE,
                    LINK_FILE -> first == null ? PROCEED : files.check(asker, source, first, second);
            case TOUCH_FILE -> first == null ? PROCEED : files.check(asker, source, first, null);
            case JAR_ENTRY, JAR_LISTING, MANIFEST -> {
                lookups.inJar(asker, source, second);
                yield PROCEED;
            }
            case JAR_FILE_SYSTEMS -> fileSystems.tableFor(asker);
            case JAR_FILES -> fileSystems.jarsFor(asker);
            case CLOSE_JAR_FILE_SYSTEM -> fileSystems.beforeClosing(asker, Objects.requireNonNull(first));
            case NATIVE_LINKER -> {
                lookups.everything();
                yield PROCEED;
            }
            case WORKING_FOLDER -> description.absolute(asker, Objects.requireNonNull(first));
            case NETWORK -> {
                outside.use(asker, Use.NETWORK, "uses the network");
                settings.requireAlike(asker, Settings.OF_ADDRESSES);
                yield PROCEED;
            }
            case ADDRESS_SETTINGS, TLS_SETTINGS -> {
                settings.requireAlike(asker, source == Source.TLS_SETTINGS ? Settings.OF_TLS : Settings.OF_ADDRESSES);
                yield PROCEED;
            }
            case SET_PARALLELISM -> refuseChange(asker);
            case HOST_NAME -> outside.use(asker, Use.MACHINE, "reads the host's name");
            case PROCESS -> {
                outside.use(asker, Use.PROCESS, "starts a process");
                requireWholeFolders(asker);
                description.beforeProcess(asker, (ProcessBuilder) Objects.requireNonNull(first));
                settings.beforeProcess(asker, (ProcessBuilder) first);
                yield PROCEED;
            }
            case PROCESS_STARTED -> {
                if (asker.party() == Party.DOOR) {
                    Objects.requireNonNull(call.inputs()).processes.add((Process) Objects.requireNonNull(first));
                }
                yield PROCEED;
            }
            case PROCESS_DESTROYED -> {
                if (asker.party() == Party.DOOR) {
                    Objects.requireNonNull(call.inputs()).processes.destroying();
                }
                yield PROCEED;
            }
            case FILE_TIME -> {
                copies.beforeTime(asker, (BasicFileAttributes) Objects.requireNonNull(first));
                yield PROCEED;
            }
            case STANDARD_INPUT -> outside.use(asker, Use.PIPE, "reads standard input");
            case CLOCK, TODAY -> Clocks.checkDate(asker, source, first, second);
            case TIMER -> Clocks.checkTimer(asker);
            case LOG_TIME -> Clocks.checkLogTime(asker);
            case CENTURY -> Clocks.checkCentury(asker);
            case CENTURY_START -> outside.use(asker, Use.CLOCK, Clocks.READS_CENTURY);
            case PROVIDERS -> registries.checkProviders(asker, first);
            case PROVIDER_ORDER -> registries.checkProviderOrder(asker, first);
            case PROVIDER_LIST, DRIVERS, DRIVERS_LOADED -> registries.field(source, first, second != null);
            case NATIVE_LIBRARY -> {
                File library = (File) Objects.requireNonNull(first);
                NativeCode.loading(asker, library);
                description.beforeNativeLibrary(asker, library);
                lookups.nativeLibrary(library);
                yield nativeLibraries.forJni(asker, library);
            }
            case FOREIGN_LIBRARY -> {
                String name = (String) Objects.requireNonNull(first);
                NativeCode.loading(asker, new File(name));
                yield nativeLibraries.forLookup(asker, name);
            }
            case FOREIGN_LIBRARY_PATH -> nativeLibraries.beforeLookup(asker, (Path) Objects.requireNonNull(first));
            case NATIVE_CALL -> NativeCode.calling(asker, first);
            case SET_PROVIDERS ->
                asker.own() && !asker.inInitializer() ? refuseChange(asker) : registrations.changing(asker, first);
            case SET_SECURITY_PROPERTY -> Registries.isSecurityProperty(first, second) ? null : refuseChange(asker);
            case SET_OUTPUT -> asker.inInitializer() || asker.inLogger() ? null : refuseChange(asker);
            case SET_OTHER -> asker.inLogger() ? null : refuseChange(asker);
            // A hook would keep the program in memory, and run when the worker ends, not when the program does.
            case SHUTDOWN_HOOK -> asker.isDirect("java.lang.Runtime"::equals) ? null : PROCEED;
            case FAILED_INITIALIZER -> {
                faults.initializerFailed(asker, first);
                yield PROCEED;
            }
            case MISSING_CLASS -> {
                faults.classNotFound(asker, first);
                yield PROCEED;
            }
            case CAUGHT -> {
                PassingFaults.caught(asker, (Throwable) Objects.requireNonNull(first));
                yield PROCEED;
            }
            case NULL_MESSAGE -> {
                if (!asker.inLogger()) {
                    nullMessages.reading(first);
                }
                yield PROCEED;
            }
            case TIMED_WAIT -> {
                PassingFaults.ranOut(asker);
                yield PROCEED;
            }
            case FUTURE_LIMIT -> {
                PassingFaults.limiting(asker, Objects.requireNonNull(first));
                yield PROCEED;
            }
            case OUTSIDE -> {
                outsideUse.note(asker);
                yield PROCEED;
            }
            case PARK, FUTURE_EXPIRES, IO_ERROR -> PROCEED;
        };
    }

    /** A body has returned or thrown, and its outcome is yet to be made. */
    public void returned(@Nullable CallInputs inputs, boolean usesCaches) {
        fileSystems.refuseMisses(inputs, usesCaches);
        if (inputs != null) {
            inputs.processes.fault().ifPresent(call::mishap);
        }
    }

    /** A run of a body has ended. */
    public void ended(CallInputs inputs, boolean usesCaches, boolean wasStopped) {
        fileSystems.ended(inputs, usesCaches);
        inputs.temporary.forget();
        inputs.processes.release(wasStopped);
    }

    /** Whether the program's authors wrote a class. A lambda's is named after the one that it is written in. */
    boolean isOwn(String className) {
        int lambda = className.indexOf("$$Lambda");
        return isOwn.test(lambda < 0 ? className : className.substring(0, lambda));
    }

    /** Whether the program lists this class, or one around it. */
    boolean isListed(String className) {
        return classes.isListed(className);
    }

    /** Whether a frame's method was compiled as a native one. */
    boolean isNative(StackWalker.StackFrame frame) {
        MethodModel method =
                classes.declared(frame.getClassName().replace('.', '/'), frame.getMethodName(), frame.getDescriptor());
        return method != null && method.flags().has(AccessFlag.NATIVE);
    }

    /** See {@link Environment#callLimit}. */
    public Duration callLimit() {
        return environment.callLimit();
    }

    /** Notes that the program has read an entry of its environment. */
    void note(String entry) {
        note(entry, !entry.startsWith(Environment.ADDED));
    }

    /** @param binds whether callers who differ in this entry may get different first answers */
    void note(String entry, boolean binds) {
        stamps.note(entry, binds);
        if (binds) {
            firstAnswerReads.note(entry);
        }
    }

    /** For a setting that this worker cannot give as {@code main} sees it. */
    Object differing(Asker asker, String what) {
        return outside.use(asker, Use.MACHINE, "reads " + what);
    }

    /** The same for one that another worker may have as {@code main} does. */
    void differingHere(Asker asker, String what) {
        if (Outside.verdict(Use.MACHINE, asker.party()) == Outside.Verdict.REFUSE) {
            throw unseenHere(asker, what);
        }
        differing(asker, what);
    }

    KnotworkException unseenHere(Asker asker, String what) {
        return refuse(asker, "reads " + what, UNSEEN + " " + LocalFailure.SET_UP_ALIKE);
    }

    /** Whether a setting may be the worker's own. That is so for a first answer, but not for a class that it initializes. */
    boolean givesWorkersOwn() {
        return call.acceptsFirstAnswer() && !Scope.isKeptByInitializer();
    }

    private void requireWholeFolders(Asker asker) {
        for (Library library : asker.inLogger() ? List.<Library>of() : libraries) {
            library.closed.barToProcesses().ifPresent(why -> {
                throw refuse(asker, "starts a process", why);
            });
        }
    }

    Object refuseChange(Asker asker) {
        var setter = asker.jdk().getFirst();
        throw refuse(
                asker,
                "calls " + setter.getDeclaringClass().getSimpleName() + "." + setter.getMethodName(),
                "That would change the worker's JVM for other calls and programs. Do it in main, or pass the value to"
                        + " the code that needs it.");
    }

    KnotworkException refuse(Asker asker, String deed, String advice) {
        return refuse(culprit() + " " + deed + ", " + asker.place() + ". " + advice);
    }

    static String culprit() {
        Scope scope = Scope.current();
        return scope == null || scope.kind() != Scope.Kind.FUNCTION ? "A @Knot function" : scope.label();
    }

    KnotworkException refuse(String message) {
        KnotworkException refusal = new KnotworkException(message);
        call.refused(refusal);
        return refusal;
    }
}
