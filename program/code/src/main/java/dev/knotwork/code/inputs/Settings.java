package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.guard.runtime.DefaultZone;
import dev.knotwork.values.Jdk;
import dev.knotwork.values.call.LocalFailure;
import java.util.AbstractMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A program's system properties and environment variables on a worker.
 *
 * <p>Their values may be secrets, so they stay in the user's process. One that is not set there is not set here. One
 * that is set there is given if the worker's own has the same digest, and is refused if not.
 *
 * <p>Every JVM sets some properties to describe itself. Third parties get the caller's {@link MachineDescription}, and the
 * worker's values of the rest, which name the JDK that both have.
 */
final class Settings {
    private static final Pattern MACHINE = Pattern.compile(String.join(
            "|",
            "java\\.(home|io\\.tmpdir|class\\.(path|version)|library\\.path|(runtime|specification|vendor|version|vm)(\\..*)?)",
            "jdk\\.(debug|module\\..*)|os\\.(name|arch|version)|user\\.(name|home|dir)|(file|path)\\.separator",
            "sun\\.(arch|boot|cpu|java|jnu|management|os|io\\.unicode)\\..*|(native|(sun\\.)?std(in|out|err))\\..*",
            // Knotwork's own processes set these.
            "(io\\.netty|knotwork|picocli)\\..*|jdk\\.trackAllThreads"));

    private static final Pattern JDK = Pattern.compile("(java|jdk|sun|com\\.sun)\\..*");

    /** These hold no secret, so their values travel. */
    private static final Pattern PUBLIC = Pattern.compile(
            "line\\.separator|file\\.encoding|user\\.(timezone|language|country|region|script|variant)");

    /** The JDK reads these once for itself, and then gives other answers. */
    private static final List<String> START_UP = List.of(
            "java.locale.providers",
            "java.locale.useOldISOCodes",
            "java.time.zone.DefaultZoneRulesProvider",
            "java.util.Arrays.useLegacyMergeSort",
            "java.util.PropertyResourceBundle.encoding",
            "java.util.currency.data",
            "jdk.calendar.japanese.supplemental.era");

    /** It reads these once too, but only some calls depend on them. */
    static final Pattern OF_ADDRESSES = Pattern.compile("java\\.net\\.prefer.*");

    static final Pattern OF_TLS = Pattern.compile("(jdk\\.tls|jsse)\\..*|javax\\.net\\.ssl\\.(trust|key)Store");

    private static final Pattern OF_HOST =
            Pattern.compile(Environment.VARIABLE + "(HOME|HOSTNAME|LOGNAME|PWD|TMPDIR|USER)");

    /** These describe the machine to a library, but the authors' code means its user by them. */
    private static final Set<String> OF_ACCOUNT = Set.of("user.home", "user.name");

    private static final String COMMAND = "sun.java.command";

    private static final Set<String> ACCESSORS =
            Set.of("java.lang.System", "java.lang.Boolean", "java.lang.Integer", "java.lang.Long");

    private final Machine machine;

    @GuardedBy("this")
    private @Nullable LostVariables lost;

    /** The properties that the program has set or cleared on this worker. */
    private final Map<String, Optional<String>> changed = new ConcurrentHashMap<>();

    Settings(Machine machine) {
        this.machine = machine;
    }

    static boolean describesMachine(String property) {
        return MACHINE.matcher(property).matches();
    }

    /** Whether a property is one of the JDK's own switches, limits and the like, which only a user sets. */
    static boolean configuresJdk(String property) {
        return JDK.matcher(property).matches() && !describesMachine(property);
    }

    /** Whether an entry can differ between two attempts at one submitted run, which must not get different first answers. */
    static boolean isOfHost(String entry) {
        return OF_HOST.matcher(entry).matches();
    }

    static boolean isPublic(String property) {
        return PUBLIC.matcher(property).matches();
    }

    static void checkStartUp(Environment environment) {
        if (!environment.jdk().equals(Jdk.HERE)) {
            throw new KnotworkException("Your JDK is " + environment.jdk() + ", but a worker's process has " + Jdk.HERE
                    + ", which can give other answers. Restart the workers whose JDK has been replaced.");
        }
        for (String name : START_UP) {
            String entry = Environment.PROPERTY + name;
            if (!environment.agrees(entry, System.getProperty(name))) {
                throw new KnotworkException("The " + entry + " changes what the JDK computes, and has another value on"
                        + " the worker than in your process. Start both with the same.");
            }
        }
    }

    /** Whether a property's digest is to be told even though it describes a machine. */
    static boolean isStartUp(String property) {
        return START_UP.contains(property);
    }

    @Nullable
    Object property(Asker asker, @Nullable String name, @Nullable String fallback) {
        if (name == null || name.isEmpty()) {
            return PROCEED;
        }
        boolean direct = asker.isDirect(ACCESSORS::contains);
        boolean own = direct && asker.own();
        String entry = Environment.PROPERTY + name;
        Optional<String> set = changed.get(name);
        if (set != null && !own) {
            return set.orElse(fallback);
        }
        if (asker.inLogger()) {
            return PROCEED;
        }

        if (own && name.equals(DefaultZone.PROPERTY)) {
            machine.note(Environment.ZONE_UNSET);
            if (machine.environment.has(Environment.ZONE_UNSET)) {
                throw machine.refuse(asker, "reads the " + entry + ", which is unset", DefaultZone.IN_DOUBT);
            }
        }
        if (direct && !own && name.equals(COMMAND) && !asker.isListed()) {
            return machine.differing(asker, "the " + entry);
        }
        if (direct && !own && describesMachine(name)) {
            String described = described(asker, name);
            return described == null ? fallback : described;
        }
        // A function that may use the network does so with the worker's proxies and trust stores.
        boolean forItself =
                !direct && (isPublic(name) || (!machine.environment.has(entry) && machine.givesWorkersOwn()));
        if (forItself || (!own && describesMachine(name))) {
            return PROCEED;
        }
        boolean isUsers = !describesMachine(name) || (own && OF_ACCOUNT.contains(name) && !asker.isListed());
        // The JDK looks for dozens of properties that nobody sets, which would not fit in a stamp one by one.
        if (own || !configuresJdk(name)) {
            boolean isWorkers = !isUsers && machine.givesWorkersOwn();
            machine.note(entry, !isWorkers && (direct || machine.environment.has(entry)));
        }
        if (configuresJdk(name)) {
            machine.note(Environment.JDK_PROPERTIES);
        }
        String told = machine.environment.told(entry);
        if (set == null && told != null) {
            return told;
        }
        String value;
        if (set != null) {
            value = set.orElse(null);
        } else if (isPublic(name) || !machine.environment.has(entry)) {
            return machine.environment.entries().getOrDefault(entry, fallback);
        } else {
            value = System.getProperty(name);
        }
        if (!machine.environment.agrees(entry, value)) {
            if (name.equals(MachineDescription.CLASS_PATH) && machine.givesWorkersOwn()) {
                throw machine.refuse(asker, "reads the " + entry, MachineDescription.LACKS_PROGRAM);
            }
            disagree(asker, entry, value, direct && machine.environment.has(entry) && isUsers);
        }
        return value == null ? fallback : value;
    }

    /**
     * Refuses a setting of which the worker may have another value. A first answer's library may use the worker's if the
     * two cannot be compared, as with a secret.
     *
     * @param isChosen whether the user has set it for the program, so that a first answer may not pass over it either
     */
    private void disagree(Asker asker, String entry, @Nullable String here, boolean isChosen) {
        boolean isUnknown = here != null
                && Environment.UNTOLD.equals(machine.environment.entries().get(entry));
        if (isChosen && (asker.own() || !isUnknown)) {
            throw machine.unseenHere(asker, "the " + entry);
        }
        machine.differingHere(asker, "the " + entry);
    }

    /** Refuses if the caller has set one of these properties, and the worker was started with no value or another. */
    void requireAlike(Asker asker, Pattern names) {
        if (asker.inLogger() || asker.isListed()) {
            return;
        }
        machine.note(Environment.JDK_PROPERTIES);
        Environment caller = machine.environment;
        for (String entry : caller.entries()
                .subMap(Environment.PROPERTY, Environment.PROPERTY + Character.MAX_VALUE)
                .keySet()) {
            String name = entry.substring(Environment.PROPERTY.length());
            if (names.matcher(name).matches()) {
                String here = System.getProperty(name);
                boolean isUnknown = Environment.UNTOLD.equals(
                        caller.entries().getOrDefault(Environment.ADDED + entry, caller.get(entry)));
                if (here == null || !(isUnknown || caller.agrees(entry, here))) {
                    throw machine.refuse(
                            asker,
                            "depends on the " + entry,
                            "The JDK reads it only once, and the worker's has another value. "
                                    + LocalFailure.SET_UP_ALIKE);
                }
            }
        }
    }

    /** A library may set a property for itself. The authors' code may set one only in a class initializer. */
    @Nullable
    Object setProperty(Asker asker, @Nullable String name, @Nullable String value) {
        if (name == null || name.isEmpty()) {
            return PROCEED;
        }
        String entry = Environment.PROPERTY + name;
        boolean isSetByMain = machine.environment.has(entry);
        boolean same = isPublic(name)
                ? Objects.equals(value, machine.environment.entries().get(entry))
                : machine.environment.agrees(entry, value);
        if (!asker.inLogger() && (asker.own() || !describesMachine(name))) {
            machine.note(entry);
            if (!same && (isSetByMain || (asker.own() && !asker.inInitializer()))) {
                machine.refuseChange(asker);
            }
        }
        Optional<String> before = changed.put(name, Optional.ofNullable(value));
        return before == null ? null : before.orElse(null);
    }

    /** A copy, whose look-ups and changes go through {@code System}. Listing it counts as reading all of it. */
    Object properties(Asker asker) {
        if (!asker.isDirect(ACCESSORS::contains)) {
            return PROCEED;
        }
        if (!asker.inLogger()) {
            machine.note(Environment.ALL_PROPERTIES);
            machine.note(Environment.JDK_PROPERTIES);
        }
        Properties copy = new ProgramProperties();
        for (String name : System.getProperties().stringPropertyNames()) {
            String value = asker.inLogger()
                    ? System.getProperty(name)
                    : describesMachine(name) ? described(asker, name) : null;
            if (value != null) {
                copy.putIfAbsent(name, value);
            }
        }
        changed.forEach((name, value) -> value.ifPresent(text -> copy.putIfAbsent(name, text)));
        for (String entry : machine.environment.entries().keySet()) {
            String name =
                    entry.startsWith(Environment.PROPERTY) ? entry.substring(Environment.PROPERTY.length()) : null;
            // A library that lists them all at start-up would be refused for any switch of the JDK's that the user has.
            boolean isWithheld =
                    name != null && configuresJdk(name) && !asker.own() && machine.environment.told(entry) == null;
            if (name != null && !describesMachine(name) && !isWithheld && !asker.inLogger()) {
                if (property(asker, name, null) instanceof String value) {
                    copy.putIfAbsent(name, value);
                }
            }
        }
        return copy;
    }

    /** A property that describes the machine, for a library or for a list of all properties. */
    private @Nullable String described(Asker asker, String name) {
        if (name.equals("user.name")) {
            machine.note(Environment.USER);
            return machine.environment.entries().get(Environment.USER);
        }
        return MachineDescription.includes(name) ? machine.description.property(asker, name) : System.getProperty(name);
    }

    @Nullable
    Object variable(Asker asker, @Nullable String name) {
        // The map of all variables may have been wrapped, or be asked through its keys.
        if (name == null
                || asker.inLogger()
                || !asker.isDirect(type -> ACCESSORS.contains(type) || type.startsWith("java.util."))) {
            return PROCEED;
        }
        String entry = Environment.VARIABLE + name;
        String here = System.getenv(name);
        boolean isChosen = asker.own() || !EnvironmentProbe.USUAL_VARIABLES.contains(name);
        machine.note(entry, isChosen || !machine.givesWorkersOwn());
        if (!machine.environment.has(entry)) {
            if (here == null || !machine.givesWorkersOwn()) {
                return null;
            }
            machine.firstAnswerReads.lendWorkersOwn(asker, entry);
        } else if (!machine.environment.agrees(entry, here)) {
            disagree(asker, entry, here, isChosen);
        }
        return PROCEED;
    }

    private synchronized LostVariables lost() {
        if (lost == null) {
            Map<String, String> digests = new HashMap<>();
            Environment caller = machine.environment;
            for (String entry : caller.entries()
                    .subMap(Environment.VARIABLE, Environment.VARIABLE + Character.MAX_VALUE)
                    .keySet()) {
                String name = entry.substring(Environment.VARIABLE.length());
                if (Variables.isChosen(name) && !caller.agrees(entry, System.getenv(name))) {
                    digests.put(name, caller.entries().getOrDefault(Environment.FOR_PROCESSES + name, ""));
                }
            }
            lost = new LostVariables(Variables.lostOf(digests));
        }
        return lost;
    }

    private Consumer<String> refusing(Asker asker) {
        return name -> {
            throw machine.unseenHere(asker, "the " + Environment.VARIABLE + name);
        };
    }

    /** A process inherits the worker's variables. Those that it may read must be the caller's. */
    void beforeProcess(Asker asker, ProcessBuilder process) {
        if (!asker.isExempt() && !asker.isTrustedWith(Use.PROCESS)) {
            // A secret that both have cannot be compared. A process may use the worker's, unless its command names it.
            Stream<String> secrets = Variables.namedBy(process)
                    .filter(name -> Environment.UNTOLD.equals(
                            machine.environment.entries().get(Environment.FOR_PROCESSES + name)))
                    .filter(name -> System.getenv(name) != null);
            List<String> read = Stream.concat(lost().readBy(process).stream(), secrets)
                    .distinct()
                    .toList();
            if (!read.isEmpty()) {
                throw machine.refuse(asker, LostVariables.deedOf(read), LostVariables.remedyFor(read));
            }
        }
    }

    /** What a {@code ProcessBuilder} shows of them. */
    Object variablesOf(Asker asker, ProcessBuilder process) {
        if (asker.isExempt()
                || asker.isTrustedWith(Use.PROCESS)
                || !asker.isDirect(ProcessBuilder.class.getName()::equals)) {
            return PROCEED;
        }
        requireMayList(asker);
        return lost().viewOf(process, refusing(asker));
    }

    private void requireMayList(Asker asker) {
        if (!machine.givesWorkersOwn()) {
            throw machine.refuse(asker, "lists the environment variables", "Read them in main, and pass them on.");
        }
        machine.firstAnswerReads.lendWorkersOwn(asker, "environment variables");
    }

    /** A map whose look-ups go through {@code System}. No worker has all the variables of a user's shell. */
    Object variables(Asker asker) {
        if (asker.inLogger() || !asker.isDirect(ACCESSORS::contains)) {
            return PROCEED;
        }
        Map<String, String> workers = asker.isListed() ? System.getenv() : lost().view(refusing(asker));
        return new AbstractMap<String, String>() {
            @Override
            public @Nullable String get(Object name) {
                return System.getenv((String) name);
            }

            @Override
            public boolean containsKey(Object name) {
                return get(name) != null;
            }

            @Override
            public @Nullable String getOrDefault(Object name, @Nullable String fallback) {
                String value = get(name);
                return value == null ? fallback : value;
            }

            @Override
            public Set<Entry<String, String>> entrySet() {
                requireMayList(asker);
                return workers.entrySet();
            }
        };
    }

    private static final class ProgramProperties extends Properties {
        private static final long serialVersionUID = 1;

        @Override
        public @Nullable String getProperty(String name) {
            return System.getProperty(name);
        }

        @Override
        public synchronized @Nullable Object get(Object name) {
            return name instanceof String text ? getProperty(text) : null;
        }

        @Override
        public synchronized @Nullable Object put(Object name, Object value) {
            super.put(name, value);
            return System.setProperty(name.toString(), value.toString());
        }

        @Override
        public synchronized void putAll(Map<?, ?> others) {
            others.forEach(this::put);
        }

        @Override
        public synchronized @Nullable Object remove(Object name) {
            super.remove(name);
            return System.clearProperty(name.toString());
        }
    }
}
