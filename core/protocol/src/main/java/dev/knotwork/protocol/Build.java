package dev.knotwork.protocol;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which Knotwork a process runs.
 *
 * @param name the version, and then what tells builds of that version apart, if that is known
 * @param level the newest {@link Level} that it knows
 */
public record Build(String name, int level) {
    public static final String VERSION = "0.3.0";

    /** An archive keeps its jars in a folder named for the time of the build, and a checkout in one named for its sources. */
    private static final Pattern FOLDER = Pattern.compile("[/-](\\d{8}\\.\\d{6}|\\p{XDigit}{16})/[^/]+\\.jar!");

    public static final Build HERE =
            new Build(nameOf(String.valueOf(Build.class.getResource("Build.class"))), Level.newest());

    static String nameOf(String classFile) {
        Matcher folder = FOLDER.matcher(classFile);
        return folder.find() ? VERSION + "-" + folder.group(1) : VERSION;
    }
}
