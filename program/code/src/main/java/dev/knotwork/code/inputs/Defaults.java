package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;

import dev.knotwork.code.settings.Environment;
import dev.knotwork.guard.inputs.Source;
import dev.knotwork.guard.runtime.CommonPool;
import java.nio.charset.Charset;
import java.time.zone.ZoneRulesProvider;
import java.util.Locale;
import java.util.Map;
import java.util.TimeZone;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.ForkJoinTask;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Gives a program the zone, locale, charset, line separator and core count of the process that runs its main. */
final class Defaults {
    /** The zones that are the same in every edition of the rules. */
    private static final Pattern FIXED_ZONE =
            Pattern.compile("(Etc/)?((UTC?|GMT)[-+0-9:]*|UCT|Universal|Zulu|Greenwich)");

    private final Machine machine;

    /** The answers that have been noted, by source or by category of locale. Formatting asks at every call. */
    private final Map<Object, Object> noted = new ConcurrentHashMap<>();

    Defaults(Machine machine) {
        this.machine = machine;
    }

    /** The answer, if the program has had it before and this read need not be noted. */
    @Nullable
    Object known(Source source, @Nullable Object argument) {
        Object answer = noted.get(keyOf(source, argument));
        if (answer == null) {
            return null;
        }
        String entry = switch (source) {
            case ZONE -> Environment.ZONE;
            case LOCALE -> localeEntry(argument);
            case CHARSET -> Environment.CHARSET;
            case LINE_SEPARATOR -> Environment.LINE_SEPARATOR;
            default -> null;
        };
        return entry == null || machine.firstAnswerReads.isNoted(entry) ? answer : null;
    }

    Object read(Asker asker, Source source, @Nullable Object argument) {
        Object answer = known(source, argument);
        return answer != null
                ? answer
                : switch (source) {
                    case ZONE -> zone(asker);
                    case ZONE_RULES ->
                        zoneRules(asker, asker.jdkMethod().equals("getVersions") ? "" : String.valueOf(argument));
                    case ZONE_NAMES -> zoneNames(asker);
                    case LOCALE ->
                        keep(keyOf(source, argument), EnvironmentProbe.localeNamed(entry(localeEntry(argument))));
                    case CHARSET -> charset(asker);
                    case LINE_SEPARATOR -> keep(source, entry(Environment.LINE_SEPARATOR));
                    // These are not kept, since the JDK's initializers must go on seeing the real cores.
                    case CORES -> Integer.valueOf(entry(Environment.CORES));
                    case PARALLELISM -> Integer.valueOf(entry(Environment.PARALLELISM));
                    case HEAP -> Long.valueOf(entry(Environment.HEAP));
                    case STREAM_PARTS -> streamParts();
                    default -> throw new IllegalArgumentException(source + " is no default");
                };
    }

    /** An initializer that has run in {@code main} runs again on each worker, and then sets what is set already. */
    @Nullable
    Object set(Asker asker, Source source, @Nullable Object first, @Nullable Object second) {
        boolean same;
        if (source == Source.SET_ZONE) {
            same = first instanceof TimeZone zone
                    && EnvironmentProbe.nameOf(zone).equals(entry(Environment.ZONE));
        } else if (first instanceof Locale.Category) {
            same = isLocale(second, localeEntry(first));
        } else {
            same = isLocale(first, Environment.LOCALE)
                    && isLocale(first, Environment.FORMAT_LOCALE)
                    && isLocale(first, Environment.DISPLAY_LOCALE);
        }
        return same ? null : machine.refuseChange(asker);
    }

    private boolean isLocale(@Nullable Object value, String entry) {
        return value instanceof Locale locale && EnvironmentProbe.nameOf(locale).equals(entry(entry));
    }

    private Object zone(Asker asker) {
        String name = entry(Environment.ZONE);
        if (name.equals(EnvironmentProbe.UNNAMED_ZONE)) {
            return machine.differing(asker, "the default time zone, which main has built by hand");
        }
        zoneRules(asker, name);
        TimeZone zone = TimeZone.getTimeZone(name);
        return noted.containsKey(Source.ZONE_RULES) || FIXED_ZONE.matcher(name).matches()
                ? keep(Source.ZONE, zone)
                : zone;
    }

    private Object zoneNames(Asker asker) {
        machine.note(Environment.ZONE_COUNT);
        String ours = Integer.toString(EnvironmentProbe.zoneCountHere());
        if (ours.equals(machine.environment.entries().getOrDefault(Environment.ZONE_COUNT, ours))
                && !machine.providers.hasAny(ZoneRulesProvider.class)) {
            return keep(Source.ZONE_NAMES, PROCEED);
        }
        throw machine.refuse(
                asker,
                "searches the time zones",
                "Your process has other zones than the worker, as from a ZoneRulesProvider. Look up the offsets in main, and pass them as an argument.");
    }

    private Object zoneRules(Asker asker, String zone) {
        String theirs = entry(Environment.ZONE_RULES);
        String ours = EnvironmentProbe.zoneRulesHere();
        if (theirs.equals(ours)) {
            return keep(Source.ZONE_RULES, PROCEED);
        }
        if (machine.givesWorkersOwn() || FIXED_ZONE.matcher(zone).matches()) {
            return PROCEED;
        }
        throw machine.refuse(
                asker,
                "reads a time zone's rules",
                "Your JDK has edition " + theirs + " of them, and the worker's has " + ours
                        + ". Install the same time zone data on both.");
    }

    private Object charset(Asker asker) {
        String name = entry(Environment.CHARSET);
        return Charset.isSupported(name)
                ? keep(Source.CHARSET, Charset.forName(name))
                : machine.differing(asker, "the default charset, " + name);
    }

    private Object streamParts() {
        ForkJoinPool pool = ForkJoinTask.getPool();
        return pool == null || pool.equals(ForkJoinPool.commonPool())
                ? Integer.valueOf(Integer.parseInt(entry(Environment.PARALLELISM)) * CommonPool.PARTS_PER_THREAD)
                : PROCEED;
    }

    private Object keep(Object key, Object answer) {
        noted.put(key, answer);
        return answer;
    }

    private String entry(String name) {
        machine.note(name);
        return machine.environment.get(name);
    }

    private static Object keyOf(Source source, @Nullable Object argument) {
        return source == Source.LOCALE && argument != null ? argument : source;
    }

    private static String localeEntry(@Nullable Object category) {
        if (category == null) {
            return Environment.LOCALE;
        }
        return category == Locale.Category.FORMAT ? Environment.FORMAT_LOCALE : Environment.DISPLAY_LOCALE;
    }
}
