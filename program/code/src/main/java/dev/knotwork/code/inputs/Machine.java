package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.Scope;
import dev.knotwork.values.call.LocalFailure;
import java.io.File;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The machine as one program sees it on a worker. A read gets what {@code main} would get, and is noted in the
 * program's {@link Stamps}, or else it is refused. A change stays within the program, or else it is refused.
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
    public final NullMessages nullMessages;
    public final Footnotes footnotes;
    private final NativeLibraries nativeLibraries;
    public final ProcessReads processReads;
    public final JarFileSystems fileSystems = new JarFileSystems(this);
    final Registrations registrations;
    final Registries registries = new Registries(this);

    final MachineDescription description = new MachineDescription(this);
    final InstalledProviders providers;
    final CopiedFiles copies = new CopiedFiles(this);
    private final Set<String> vouched;
    private final Predicate<String> isOwn;
    private final Stamps stamps;
    private final Settings settings = new Settings(this);

    /** What initializers, caches and other threads have been told, on which any later call may rely. */
    private final Assumptions kept = new Assumptions();

    public final FirstAnswerReads firstAnswerReads;
    private final FileAccess files = new FileAccess(this);

    /**
     * @param isOwn whether the program's authors wrote the class with this binary name
     * @param vouched the entries of the program's list of caches
     * @param usesCache whether a method's own code names a field that is declared a cache
     *  @throws KnotworkException if the two JVMs were started with settings that change the JDK's answers
     */
    public Machine(
            Environment environment,
            Predicate<String> isOwn,
            Set<String> vouched,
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
        this.nativeLibraries = new NativeLibraries(this, findable.libraries(), !vouched.isEmpty());
        this.footnotes = new Footnotes(nullMessages, nativeLibraries);
        this.processReads = new ProcessReads(this, findable.libraries());
        this.isOwn = isOwn;
        this.vouched = vouched;
        this.firstAnswerReads = new FirstAnswerReads(this, usesCache);
        this.providers = new InstalledProviders(this, name -> {
            lookups.resource(name);
            return findable.linesOf(name);
        });
        this.environment = environment;

        this.defaults = new Defaults(this);
        this.faults = new Faults(this);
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
        outsideUse.note(asker, source, first);
        if (first != null && source.isAboutFile()) {
            description.beforeFile(asker, source, first, second);
        }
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
            case THREAD_NAME -> threadName(asker);
            // A library may fit its buffers to these, which have no one value in plain Java either.
            case MEMORY_IN_USE ->
                asker.own() && asker.isDirect("java.lang.Runtime"::equals)
                        ? differing(asker, "how much memory is in use")
                        : PROCEED;
            case INSTALLED_PROVIDERS -> providers.check(asker, first);
            case UNLISTED -> unlisted(asker);
            case SECURITY_PROPERTY -> first == null ? PROCEED : securityProperty(asker, (String) first);
            case SET_ZONE, SET_LOCALE -> defaults.set(asker, source, first, second);
            case PROPERTY -> settings.property(asker, (String) first, (String) second);
            case PROPERTIES -> settings.properties(asker);
            case SET_PROPERTY -> settings.setProperty(asker, (String) first, (String) second);
            case VARIABLE -> settings.variable(asker, (String) first);
            case VARIABLES -> settings.variables(asker);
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
            case JAR_FILE_SYSTEMS -> fileSystems.tableFor(asker, files.own());
            case JAR_FILES -> asker.inAnyInitializer() ? fileSystems.jarsOfInitializers : files.own().jars;
            case CLOSE_JAR_FILE_SYSTEM -> fileSystems.beforeClosing(asker, Objects.requireNonNull(first));
            case NATIVE_LINKER -> {
                lookups.everything();
                yield PROCEED;
            }
            case WORKING_FOLDER -> description.absolute(asker, Objects.requireNonNull(first));
            case NETWORK -> {
                settings.requireAlike(asker, Settings.OF_ADDRESSES);
                yield acting(asker, "uses the network");
            }
            case ADDRESS_SETTINGS, TLS_SETTINGS -> {
                settings.requireAlike(asker, source == Source.TLS_SETTINGS ? Settings.OF_TLS : Settings.OF_ADDRESSES);
                yield PROCEED;
            }
            case SET_PARALLELISM -> refuseChange(asker);
            case WRITE -> {
                Tenure.require(asker, false);
                yield PROCEED;
            }

            case HOST_NAME -> asker.inInitializer() && !asker.own() ? PROCEED : outside(asker, "reads the host's name");
            case PROCESS -> {
                processReads.beforeStart(asker, (ProcessBuilder) Objects.requireNonNull(first));
                description.beforeProcess(asker, (ProcessBuilder) first);
                yield acting(asker, "starts a process");
            }
            case PROCESS_STARTED -> {
                Tenure.started(asker, (Process) Objects.requireNonNull(first));
                yield PROCEED;
            }
            case FILE_OPENED -> {
                LateWrites.opened(asker, Objects.requireNonNull(first));
                yield PROCEED;
            }
            case MAP_FILE -> first == null ? PROCEED : files.beforeMapping(asker, (String) first, second);
            case FILE_TIME -> {
                copies.beforeTime(asker, (BasicFileAttributes) Objects.requireNonNull(first));
                yield PROCEED;
            }
            case STANDARD_INPUT -> outside(asker, "reads standard input");
            case CLOCK, TODAY -> Clocks.checkDate(asker, source, first);
            case PROVIDERS -> registries.checkProviders(asker, first);
            case PROVIDER_ORDER -> registries.checkProviderOrder(asker, first);
            case PROVIDER_LIST, DRIVERS, DRIVERS_LOADED -> registries.field(source, first, second != null);
            case NATIVE_LIBRARY -> {
                File library = (File) Objects.requireNonNull(first);
                description.beforeNativeLibrary(asker, library);
                lookups.nativeLibrary(library);
                yield nativeLibraries.forJni(asker, library);
            }
            case FOREIGN_LIBRARY -> nativeLibraries.forLookup(asker, (String) Objects.requireNonNull(first));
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
            case PARK, FUTURE_EXPIRES, OUTSIDE, WRITE_OPEN_FILE -> PROCEED;
        };
    }

    private Object threadName(Asker asker) {
        return asker.isExempt() || !asker.isDirect("java.lang.Thread"::equals) || call.inputs() == null
                ? PROCEED
                : ask(asker, new Question(Question.Kind.THREAD_NAME, ""), false);
    }

    private Object securityProperty(Asker asker, String name) {
        if (!asker.inLogger()) {
            ask(asker, new Question(Question.Kind.SECURITY_PROPERTY, name), true);
        }
        return PROCEED;
    }

    /** A library may register its beans, and a scanner may look for the module path. */
    private Object unlisted(Asker asker) {
        if (asker.inLogger()
                || asker.isListed()
                || (asker.jdkMethod().equals("getRuntimeMXBean") && asker.isWithin(MachineDescription.SCANNERS))
                || (!asker.own() && asker.jdkMethod().equals("getPlatformMBeanServer"))) {
            return PROCEED;
        }
        String what = "the state of its machine or JVM, by " + asker.jdkMethod();
        if (asker.inInitializer() && !asker.own()) {
            throw refuse(asker, "reads " + what, MachineDescription.remedyFor(asker.className()));
        }
        return differing(asker, what);
    }

    /**
     * The caller's answer if it has given one, and otherwise this worker's. It becomes one of the {@link Assumptions}.
     *
     * @param mustAgree whether to refuse if those two differ
     */
    String ask(Asker asker, Question question, boolean mustAgree) {
        String here = question.answerHere(Assumptions.MAIN_THREAD);
        CallInputs inputs = call.inputs();
        boolean inInitializer = asker.inAnyInitializer();
        boolean isKept = inputs == null || inInitializer || (!asker.own() && call.hasUsedCache());
        if (!isKept && call.acceptsFirstAnswer()) {
            if (question.isAboutFile()) {
                TurnRule.beforeAsking(this, Objects.requireNonNull(inputs), question);
            }
            return here;
        }
        FileChanges.Change change = FileTests.lastChange(question);
        boolean isMade = change != null && !change.isRemoval() && FileTests.isThere(question);
        String answer;
        if (isMade) {
            retract(question::equals);
            answer = question.answerHere(Assumptions.MAIN_THREAD); // It may have been made only just now.
        } else {
            answer = environment.entries().getOrDefault(question.entry(), here);
            // The caller may have a file only because a function has removed the worker's in its place.
            if ((mustAgree || change != null) && !answer.equals(here)) {
                differingHere(asker, question + ", of which your process and the worker say different things");
            }
        }
        var assumption = new Assumptions.Assumption(question, answer, inInitializer && question.isAboutFile(), isMade);
        if (isKept) {
            kept.add(assumption, Thread.currentThread().threadId());
        }
        if (inputs != null) {
            inputs.assumptions.add(assumption, 0);
        }
        return answer;
    }

    /** What a call asked before it made or removed a file was about its own work, and is no input. */
    void retract(Predicate<Question> touched) {
        kept.retract(touched);
        CallInputs inputs = call.inputs();
        if (inputs != null) {
            inputs.assumptions.retract(touched);
        }
    }

    /**
     * Why a first answer may not rest on these assumptions, or null if it may. Nobody checks those of a first answer
     * later. A failure has them, though, so its caller corrects them and makes the call again.
     */
    public @Nullable KnotworkException faultInFirstAnswer(byte @Nullable [] assumptions) {
        return Optional.ofNullable(assumptions)
                .flatMap(some -> Assumptions.outdated(environment, some))
                .map(question ->
                        new KnotworkException("A first answer would rest on what a callee or a class initializer"
                                + " was told about " + question + ", of which the worker now says otherwise."
                                + " Ask in main, and pass the answer as an argument."))
                .orElse(null);
    }

    /**
     * Why a first answer may not be saved until the caller has been asked, or null if it may. That is so if a callee or an
     * initializer was told of a file by the worker alone. The failure has the caller answer, and make the call again.
     */
    public @Nullable KnotworkException askCallerFirst(CallInputs inputs) {
        return kept.askCaller(inputs, environment)
                .map(question ->
                        new KnotworkException("A first answer would rest on what a callee or a class initializer"
                                + " was told about "
                                + question
                                + ", which your process has not confirmed. Ask in main, and pass the answer as an"
                                + " argument."))
                .orElse(null);
    }

    /** A run of a body has ended. */
    public void ended(CallInputs inputs, boolean usesCaches, boolean wasStopped) {
        fileSystems.ended(inputs, usesCaches);
        inputs.tenure.release(wasStopped);
    }

    /** What a call's result has assumed, as it is saved, or null if nothing. */
    public byte @Nullable [] assumptionsOf(@Nullable CallInputs inputs) {
        return kept.encodeWith(inputs, environment);
    }

    /** Whether the program's authors wrote a class. A lambda's is named after the one that it is written in. */
    boolean isOwn(String className) {
        int lambda = className.indexOf("$$Lambda");
        return isOwn.test(lambda < 0 ? className : className.substring(0, lambda));
    }

    /** Whether the program lists this class, or one around it. */
    boolean isListed(String className) {
        int nested = className.lastIndexOf('$');
        return vouched.contains(className) || (nested > 0 && isListed(className.substring(0, nested)));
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

    /** Refuses a read of something that can change between two runs, unless that is the function's own business. */
    Object outside(Asker asker, String deed) {
        if (asker.isExempt()) {
            return PROCEED;
        }
        if (isAccepted(asker, deed)) {
            TurnRule.requireTurn(this);
            return PROCEED;
        }
        throw refuse(
                asker,
                deed,
                "Its saved result would not follow a change there. Read it in main and pass it as an argument, or write"
                        + " @Knot(acceptFirstAnswer = true) to keep the first result for good.");
    }

    /** The same for what may also change the outside. */
    private Object acting(Asker asker, String deed) {
        Object answer = outside(asker, deed);
        Tenure.require(asker, false);
        return answer;
    }

    /** Refuses a read of something that this worker cannot give as {@code main} sees it. */
    Object differing(Asker asker, String what) {
        if (asker.isListed() || isAccepted(asker, "reads " + what)) {
            return PROCEED;
        }
        throw refuse(asker, "reads " + what, UNSEEN);
    }

    /** The same for something that another worker may have as {@code main} does. */
    void differingHere(Asker asker, String what) {
        if (!isAccepted(asker, "reads " + what)) {
            throw unseenHere(asker, what);
        }
    }

    KnotworkException unseenHere(Asker asker, String what) {
        return refuse(asker, "reads " + what, UNSEEN + " " + LocalFailure.SET_UP_ALIKE);
    }

    /** Whether a setting may be the worker's own. That is so for a first answer, but not for a class that it initializes. */
    boolean givesWorkersOwn() {
        return call.acceptsFirstAnswer() && !Scope.isKeptByInitializer();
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
