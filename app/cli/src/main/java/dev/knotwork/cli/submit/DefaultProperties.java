package dev.knotwork.cli.submit;

import java.util.Map;
import java.util.TimeZone;
import java.util.TreeMap;

/** This process's time zone, locales and charsets, as the system properties that give another JVM the same. */
final class DefaultProperties {
    /** The names of those properties. */
    private static final String NAMES =
            "user\\.(timezone|(language|script|country|region|variant|extensions)(\\.format|\\.display)?)"
                    + "|(file|stdout|stderr)\\.encoding";

    private DefaultProperties() {}

    static Map<String, String> here() {
        Map<String, String> properties = new TreeMap<>();
        System.getProperties().stringPropertyNames().stream()
                .filter(name -> name.matches(NAMES))
                .forEach(name -> properties.put(name, System.getProperty(name)));
        properties.put("user.timezone", TimeZone.getDefault().getID());
        return properties;
    }
}
