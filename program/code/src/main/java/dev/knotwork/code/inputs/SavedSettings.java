package dev.knotwork.code.inputs;

import dev.knotwork.code.settings.Environment;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TimeZone;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What a user had set when a call was made, so that another process can make it alike.
 *
 * @param entries those of its {@link Environment}
 * @param properties the values of its system properties, but for those that may be secrets
 */
public record SavedSettings(SortedMap<String, String> entries, SortedMap<String, String> properties) {
    private static final Set<String> DEFAULTS = Set.of(
            Environment.ZONE,
            Environment.LOCALE,
            Environment.FORMAT_LOCALE,
            Environment.DISPLAY_LOCALE,
            Environment.CHARSET,
            Environment.LINE_SEPARATOR,
            Environment.PROVIDERS,
            Environment.JDK,
            Environment.ASSERTIONS);

    /** @param sent an environment of this process, which still has the values that it only holds digests of */
    public static SavedSettings of(Environment sent) {
        SortedMap<String, String> entries = new TreeMap<>(sent.entries());
        entries.keySet().removeIf(name -> !isSetting(name));
        SortedMap<String, String> properties = new TreeMap<>();
        for (String name : System.getProperties().stringPropertyNames()) {
            String entry = Environment.PROPERTY + name;
            String value = System.getProperty(name);
            if (value != null
                    && entries.containsKey(entry)
                    && !Settings.isStartUp(name)
                    && !EnvironmentProbe.SECRET.matcher(name).find()
                    && sent.agrees(entry, value)) {
                properties.put(name, value);
            }
        }
        return new SavedSettings(entries, properties);
    }

    /** The rest describes the machine, or follows from these. */
    private static boolean isSetting(String entry) {
        if (entry.startsWith(Environment.PROPERTY)) {
            String name = entry.substring(Environment.PROPERTY.length());
            return !Settings.describesMachine(name) && !Settings.isPublic(name);
        }
        return entry.startsWith(Environment.VARIABLE)
                ? !EnvironmentProbe.USUAL_VARIABLES.contains(entry.substring(Environment.VARIABLE.length()))
                : DEFAULTS.contains(entry);
    }

    /** Gives this process those that a running JVM can change. */
    public void apply() {
        Environment saved = new Environment(entries);
        properties.forEach(System::setProperty);
        if (!saved.get(Environment.ZONE).equals(EnvironmentProbe.UNNAMED_ZONE)) {
            TimeZone.setDefault(TimeZone.getTimeZone(saved.get(Environment.ZONE)));
        }
        Locale.setDefault(EnvironmentProbe.localeNamed(saved.get(Environment.LOCALE)));
        Locale.setDefault(Locale.Category.FORMAT, EnvironmentProbe.localeNamed(saved.get(Environment.FORMAT_LOCALE)));
        Locale.setDefault(Locale.Category.DISPLAY, EnvironmentProbe.localeNamed(saved.get(Environment.DISPLAY_LOCALE)));
    }

    /** The names of those that differ. No function can have read one whose value is untold. */
    public List<String> differencesFrom(Environment other) {
        Map<String, String> theirs = other.entries();
        return Stream.concat(entries.keySet().stream(), theirs.keySet().stream())
                .distinct()
                .filter(name -> isSetting(name)
                        && !Environment.UNTOLD.equals(entries.get(name))
                        && !Environment.UNTOLD.equals(theirs.get(name))
                        && !Objects.equals(entries.get(name), theirs.get(name)))
                .map(name -> name.startsWith(Environment.ADDED) ? name.substring(Environment.ADDED.length()) : name)
                .toList();
    }
}
