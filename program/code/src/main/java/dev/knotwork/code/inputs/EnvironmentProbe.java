package dev.knotwork.code.inputs;

import dev.knotwork.code.classfile.Digest;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.settings.AssertionRules;
import dev.knotwork.code.settings.Environment;
import dev.knotwork.code.settings.MathFunction;
import dev.knotwork.guard.runtime.CommonPool;
import dev.knotwork.guard.runtime.DefaultZone;
import dev.knotwork.guard.runtime.Guard;
import dev.knotwork.values.Jdk;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.classfile.constantpool.Utf8Entry;
import java.nio.charset.Charset;
import java.security.Provider;
import java.security.Security;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.zone.ZoneRulesProvider;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Environment} of the process that makes top-level calls. It needs no patched JDK. */
public final class EnvironmentProbe {
    /** Stands for a default zone that a program has built by hand, and that no name brings back. */
    static final String UNNAMED_ZONE = "";

    /** Variables that libraries often read, and that hold no secret. */
    static final Set<String> USUAL_VARIABLES = Set.of("HOME", "LANG", "LC_ALL", "PATH", "TMPDIR", "TZ", "USER");

    static final Pattern SECRET = Pattern.compile("(?i)pass|secret|token|key|credential");

    /** A switch or a limit of the JDK's is no secret. */
    private static final Pattern PLAIN_VALUE = Pattern.compile("true|false|-?\\d{1,10}");

    private static final Pattern LOADS =
            Pattern.compile("java/lang/(System|Runtime)\\.load(Library)?|.*\\.libraryLookup|com/sun/jna/Native\\..*");

    private static final long HEAP = Runtime.getRuntime().maxMemory();

    /** Comes before each part of a locale that no language tag brings back. */
    private static final String PARTS = "\0";

    /** The strings in the program's own code, among which are the names of the settings that it reads. */
    private final Set<String> named;

    private final Duration callLimit;

    /** Only a first answer may start a process. Any other program stays loaded on workers whatever values the variables have. */
    private final boolean hasFirstAnswer;

    /** See {@link Environment#PROCESS}. It is null unless a listed class may load native code. */
    private final @Nullable String process;

    private static final class ThisProcess {
        static final String ID = UUID.randomUUID().toString();
    }

    private record Reading(ChangeableSettings settings, Environment environment) {}

    private volatile @Nullable Reading last;

    /**
     * @param ownClasses the class files that the program's authors wrote
     * @param listedClasses those that it lists as exempt
     */
    public EnvironmentProbe(List<byte[]> ownClasses, List<byte[]> listedClasses) {
        named = new HashSet<>();
        callLimit = Duration.ZERO;
        boolean accepts = false;
        boolean loads = false;
        for (byte[] file : ownClasses) {
            for (PoolEntry constant : ClassFile.of().parse(file).constantPool()) {
                if (constant instanceof StringEntry text) {
                    named.add(text.stringValue());
                }
                accepts |= constant instanceof Utf8Entry text && text.equalsString("acceptFirstAnswer");
                loads |= !listedClasses.isEmpty() && loadsNativeCode(constant);
            }
        }
        for (byte[] file : listedClasses) {
            for (PoolEntry constant : ClassFile.of().parse(file).constantPool()) {
                loads |= loadsNativeCode(constant);
            }
        }
        hasFirstAnswer = accepts;
        process = loads ? ThisProcess.ID : null;
    }

    public static EnvironmentProbe of(Classes program) {
        return new EnvironmentProbe(
                program.authored().stream()
                        .map(name -> Objects.requireNonNull(program.bytes(name)))
                        .toList(),
                program.vouched().stream()
                        .map(name -> name.replace('.', '/'))
                        .filter(program::isBundled)
                        .flatMap(name -> Stream.ofNullable(program.bytes(name)))
                        .toList());
    }

    private static boolean loadsNativeCode(PoolEntry constant) {
        return constant instanceof MemberRefEntry method
                && LOADS.matcher(method.owner().asInternalName() + "." + method.name())
                        .matches();
    }

    private EnvironmentProbe(EnvironmentProbe like, Duration callLimit) {
        this.named = like.named;
        this.hasFirstAnswer = like.hasFirstAnswer;
        this.process = like.process;
        this.callLimit = callLimit;
    }

    /** Whether the authors' code has this string. */
    public boolean isNamed(String text) {
        return named.contains(text);
    }

    /** One that reads the same, {@linkplain Environment#withCallLimit with a limit}. */
    public EnvironmentProbe withCallLimit(Duration limit) {
        return new EnvironmentProbe(this, limit);
    }

    /** The environment as it is now. It is the same object for as long as nothing changes. */
    public Environment read() {
        Reading known = last;
        if (known == null || !known.settings.areUnchanged()) {
            ChangeableSettings settings = new ChangeableSettings();
            Environment now = capture().withCallLimit(callLimit);
            last = known =
                    new Reading(settings, known != null && known.environment.equals(now) ? known.environment : now);
        }
        return known.environment;
    }

    private Environment capture() {
        SortedMap<String, String> entries = new TreeMap<>();
        TimeZone zone = DefaultZone.now();
        entries.put(Environment.ZONE, nameOf(zone));
        entries.put(Environment.ZONE_RULES, zoneRulesHere());
        entries.put(Environment.LOCALE, nameOf(Locale.getDefault()));
        entries.put(Environment.FORMAT_LOCALE, nameOf(Locale.getDefault(Locale.Category.FORMAT)));
        entries.put(Environment.DISPLAY_LOCALE, nameOf(Locale.getDefault(Locale.Category.DISPLAY)));
        entries.put(Environment.YEAR, yearsNow());
        entries.put(Environment.CHARSET, Charset.defaultCharset().name());
        entries.put(Environment.LINE_SEPARATOR, System.lineSeparator());
        int cores = Runtime.getRuntime().availableProcessors();
        entries.put(Environment.CORES, Integer.toString(cores));
        entries.put(Environment.PARALLELISM, Integer.toString(CommonPool.size()));
        entries.put(Environment.JDK, Jdk.HERE);
        entries.put(Environment.ZONE_COUNT, Integer.toString(zoneCountHere()));
        entries.put(Environment.HEAP, Long.toString(HEAP));
        entries.put(Environment.USER, System.getProperty("user.name", ""));
        if (EnvironmentProbe.class.desiredAssertionStatus()) {
            entries.put(Environment.ASSERTIONS, "");
        }
        if (!Guard.isInstalled()) {
            entries.put(Environment.DRAWS_ORDERS, "");
        }
        entries.put(Environment.PROVIDERS, namesOf(Security.getProviders()));
        for (MathFunction function : MathFunction.values()) {
            entries.put(function.entry(), function.fingerprint());
        }
        AssertionRules.capture(entries);
        SecurityProperties.capture(entries);
        captureProperties(entries);
        MachineDescription.capture(entries);
        System.getenv().forEach((name, value) -> {
            String entry = Environment.VARIABLE + name;
            boolean told = named.contains(name) || USUAL_VARIABLES.contains(name);
            entries.put(entry, told ? Environment.digest(entry, value) : Environment.UNTOLD);
        });
        Variables.lost().forEach(name -> entries.put(Environment.VARIABLE + name, Environment.UNTOLD));
        if (hasFirstAnswer) {
            Variables.digests(this::isNamed)
                    .forEach((name, digest) -> entries.put(Environment.FOR_PROCESSES + name, digest));
            Variables.lost().forEach(name -> entries.put(Environment.FOR_PROCESSES + name, ""));
        }
        if (process != null) {
            entries.put(Environment.PROCESS, process);
        }
        return new Environment(entries);
    }

    private void captureProperties(SortedMap<String, String> entries) {
        Digest all = new Digest();
        SortedMap<String, String> ofJdk = new TreeMap<>();
        Set<String> names = new TreeSet<>(System.getProperties().stringPropertyNames());
        if (names.add(DefaultZone.PROPERTY) && named.contains(DefaultZone.PROPERTY)) {
            entries.put(Environment.ZONE_UNSET, "");
        }
        for (String name : names) {
            String value = name.equals(DefaultZone.PROPERTY) ? DefaultZone.property() : System.getProperty(name);
            String entry = Environment.PROPERTY + name;
            if (value == null) {
                continue;
            }
            if (Settings.isPublic(name)) {
                entries.put(entry, value);
            } else {
                boolean told = named.contains(name)
                        || Settings.isStartUp(name)
                        || !(Settings.describesMachine(name)
                                || Settings.configuresJdk(name)
                                || SECRET.matcher(name).find());
                entries.put(entry, told ? Environment.digest(entry, value) : Environment.UNTOLD);
            }
            if (Settings.configuresJdk(name)) {
                String second = SECRET.matcher(name).find()
                        ? Objects.requireNonNull(entries.get(entry))
                        : PLAIN_VALUE.matcher(value).matches()
                                ? Environment.TOLD + value
                                : Environment.digest(entry, value);
                entries.put(Environment.ADDED + entry, second);
                ofJdk.put(name, second);
            } else if (!Settings.describesMachine(name)) {
                all.add(name, entries.get(entry));
            }
        }
        if (!ofJdk.isEmpty()) {
            entries.put(Environment.JDK_PROPERTIES, Environment.digest("", ofJdk.toString()));
        }
        entries.put(Environment.ALL_PROPERTIES, all.finish().toString());
    }

    static String nameOf(Locale locale) {
        String tag = locale.toLanguageTag();
        return Locale.forLanguageTag(tag).equals(locale)
                ? tag
                : String.join(PARTS, "", locale.getLanguage(), locale.getCountry(), locale.getVariant());
    }

    /** One that no tag brings back was made by {@code Locale.of}, since a builder accepts only what a tag can say. */
    static Locale localeNamed(String name) {
        String[] parts = name.split(PARTS, 4);
        return parts.length == 1 ? Locale.forLanguageTag(name) : Locale.of(parts[1], parts[2], parts[3]);
    }

    static String nameOf(TimeZone zone) {
        TimeZone named = TimeZone.getTimeZone(zone.getID());
        return named.getID().equals(zone.getID()) && named.hasSameRules(zone) ? zone.getID() : UNNAMED_ZONE;
    }

    /** The year in every zone. Around New Year that depends on the zone, so it is then the hour. */
    static String yearsNow() {
        Instant now = Instant.now();
        int year = now.atOffset(ZoneOffset.MIN).getYear();
        return year == now.atOffset(ZoneOffset.MAX).getYear()
                ? Integer.toString(year)
                : now.truncatedTo(ChronoUnit.HOURS).toString();
    }

    static int zoneCountHere() {
        return ZoneRulesProvider.getAvailableZoneIds().size();
    }

    static String zoneRulesHere() {
        return ZoneRulesProvider.getVersions("UTC").lastKey();
    }

    static String namesOf(Provider[] providers) {
        return Arrays.stream(providers).map(Provider::getName).collect(Collectors.joining(", "));
    }
}
