package dev.knotwork.code.settings;

import dev.knotwork.code.library.JvmFlags;
import java.util.Map;
import java.util.regex.Pattern;

/** The flags that turn assertions on or off for one class or package, which travel in an {@link Environment}. */
public final class AssertionRules {
    /** It is there only if there are any. */
    public static final String ENTRY = Environment.ADDED + "assertion rules";

    private static final Pattern FLAG = Pattern.compile("-(ea|da|enableassertions|disableassertions):\\S+");
    private static final String PACKAGE = "...";

    private AssertionRules() {}

    public static void capture(Map<String, String> entries) {
        JvmFlags.all().stream()
                .filter(FLAG.asMatchPredicate())
                .forEach(flag -> entries.merge(ENTRY, flag, (earlier, next) -> earlier + " " + next));
    }

    public static void apply(Environment environment, ClassLoader loader) {
        if (!environment.has(ENTRY)) {
            return;
        }
        for (String flag : environment.get(ENTRY).split(" ", -1)) {
            boolean enables = flag.startsWith("-e");
            String name = flag.substring(flag.indexOf(':') + 1).replace('/', '.');
            if (name.endsWith(PACKAGE)) {
                loader.setPackageAssertionStatus(
                        name.equals(PACKAGE) ? null : name.substring(0, name.length() - PACKAGE.length()), enables);
            } else {
                loader.setClassAssertionStatus(name, enables);
            }
        }
    }
}
