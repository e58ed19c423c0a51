package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.KnotworkException;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Scope;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The machine as one program sees it on a worker. A read gets what {@code main} would get, and is noted in the
 * program's {@link Stamps}, or else it is refused. A change stays within the program, or else it is refused.
 */
public final class Machine {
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
    final Registries registries = new Registries(this);

    private final Predicate<String> isOwn;
    private final Stamps stamps;
    private final Settings settings = new Settings(this);
    private final FileAccess files = new FileAccess(this);

    /**
     * @param isOwn whether the program's authors wrote the class with this binary name
     * @throws KnotworkException if the two JVMs were started with settings that change the JDK's answers
     */
    public Machine(Environment environment, Predicate<String> isOwn, RunningCall call) {
        Settings.checkStartUp(environment);
        this.call = call;
        this.isOwn = isOwn;
        this.environment = environment;
        this.stamps = new Stamps(environment);
        this.defaults = new Defaults(this);
        this.faults = new Faults(this);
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
            case ZONE, ZONE_RULES, LOCALE, CHARSET, LINE_SEPARATOR, CORES, PARALLELISM, STREAM_PARTS ->
                asker.inLogger() ? PROCEED : defaults.read(asker, source, first);
            case SET_ZONE, SET_LOCALE -> defaults.set(asker, source, first, second);
            case PROPERTY -> settings.property(asker, (String) first, (String) second);
            case PROPERTIES -> settings.properties(asker);
            case SET_PROPERTY -> settings.setProperty(asker, (String) first, (String) second);
            case VARIABLE -> settings.variable(asker, (String) first);
            case VARIABLES -> settings.variables(asker);
            case READ_FILE, WRITE_FILE, OPEN_FILE, CREATE_FILE, LIST_FOLDER, MEASURE_FILE, TEST_FILE ->
                first == null ? PROCEED : files.check(asker, source, first, second);
            case WORKING_FOLDER -> files.checkWorkingFolder(asker, first);
            case NETWORK -> outside(asker, "uses the network");
            case HOST_NAME -> asker.inInitializer() && !asker.own() ? PROCEED : outside(asker, "reads the host's name");
            case PROCESS -> outside(asker, "starts a process");
            case STANDARD_INPUT -> outside(asker, "reads standard input");
            case CLOCK, TODAY -> Clocks.check(asker, source, first);
            case PROVIDERS -> registries.checkProviders(asker);
            case PROVIDER_ORDER -> registries.checkProviderOrder(asker);
            case PROVIDER_LIST, DRIVERS, DRIVERS_LOADED -> registries.field(source, first, second != null);
            case NATIVE_LIBRARY -> registries.nativeLibrary(Objects.requireNonNull(first));
            case SET_PROVIDERS -> asker.own() && !asker.inInitializer() ? refuseChange(asker) : PROCEED;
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
            case TIMED_WAIT -> {
                PassingFaults.ranOut(asker);
                yield PROCEED;
            }
            case FUTURE_LIMIT -> {
                PassingFaults.limiting(asker, Objects.requireNonNull(first));
                yield PROCEED;
            }
            case PARK, FUTURE_EXPIRES -> PROCEED;
        };
    }

    /** Whether the program's authors wrote a class. A lambda's is named after the one that it is written in. */
    boolean isOwn(String className) {
        int lambda = className.indexOf("$$Lambda");
        return isOwn.test(lambda < 0 ? className : className.substring(0, lambda));
    }

    /** Notes that the program has read an entry of its environment. */
    void note(String entry) {
        stamps.note(entry);
    }

    /** Refuses a read of something that can change between two runs, unless that is the function's own business. */
    Object outside(Asker asker, String deed) {
        if (asker.inLogger() || isAccepted(asker, deed)) {
            return PROCEED;
        }
        throw refuse(
                asker,
                deed,
                "Its saved result would not follow a change there. Read it in main and pass it as an argument, or write"
                        + " @Knot(acceptFirstAnswer = true) to keep the first result for good.");
    }

    /** Refuses a read of something that this worker cannot give as {@code main} sees it. */
    Object differing(Asker asker, String what) {
        if (isAccepted(asker, "reads " + what)) {
            return PROCEED;
        }
        throw refuse(
                asker,
                "reads " + what,
                "The worker cannot see there what your process sees. Read it in main, and pass it as an argument.");
    }

    private boolean isAccepted(Asker asker, String deed) {
        boolean accepted = call.acceptsFirstAnswer();
        if (accepted && !Scope.mayReadOutside()) {
            throw refuse(
                    asker,
                    deed,
                    "A class initializer would keep that for every function, which acceptFirstAnswer does not cover."
                            + " Read it in the declared function itself, and call that where the value is needed."
                            + " If it is a library's class, and what it reads never changes an answer,"
                            + " list the class in META-INF/knotwork/caches.");
        }
        return accepted;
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
        call.mishap(refusal);
        return refusal;
    }
}
