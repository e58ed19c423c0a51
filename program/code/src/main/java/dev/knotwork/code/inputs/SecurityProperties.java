package dev.knotwork.code.inputs;

import static dev.knotwork.code.inputs.InputHandler.PROCEED;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.knotwork.code.settings.Environment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Security;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Gives a function a security property only if the worker has the caller's value. Java cannot list them, so the caller tells
 * of those that the JDK's file of them names, also in its comments.
 */
final class SecurityProperties {
    private static final String ENTRY = Environment.ADDED + "security properties";

    private static final Pattern SETTING = Pattern.compile("(?m)^#? *([a-z][\\w-]*\\.[\\w.-]+) *=");

    private static final List<String> NAMES = namesInJdk();

    private SecurityProperties() {}

    private static List<String> namesInJdk() {
        try {
            Path file = Path.of(System.getProperty("java.home"), "conf/security/java.security");
            return SETTING.matcher(Files.readString(file, ISO_8859_1))
                    .results()
                    .map(setting -> setting.group(1))
                    .distinct()
                    .toList();
        } catch (IOException _) {
            return List.of(); // Then none is told, and a function that asks for one is refused.
        }
    }

    /** This process's values, to see whether one changes. */
    static List<@Nullable String> values() {
        List<@Nullable String> values = new ArrayList<>(NAMES.size());
        NAMES.forEach(name -> values.add(Security.getProperty(name)));
        return values;
    }

    static void capture(Map<String, String> entries) {
        entries.put(ENTRY, NAMES.stream().map(SecurityProperties::lineOf).collect(Collectors.joining("\n")));
    }

    private static String lineOf(String name) {
        String value = Security.getProperty(name);
        return name + "=" + (value == null ? "" : Environment.digest(name, value));
    }

    static Object check(Asker asker, String name) {
        if (asker.isExempt()) {
            return PROCEED;
        }
        Machine machine = asker.machine();
        machine.note(ENTRY);
        String theirs = machine.environment
                .entries()
                .getOrDefault(ENTRY, "")
                .lines()
                .filter(line -> line.startsWith(name + "="))
                .findFirst()
                .orElse(null);
        if (theirs == null && asker.isDirect(Security.class.getName()::equals)) {
            return machine.outside.use(asker, Use.MACHINE, "reads the security property " + name);
        }
        if (theirs != null && !theirs.equals(lineOf(name))) {
            machine.differingHere(asker, "the security property " + name);
        }
        return PROCEED;
    }
}
