package dev.knotwork.values;

import java.util.regex.Pattern;

/** Text that a user has typed, or saved with an editor. */
public final class UserText {
    private static final String BYTE_ORDER_MARK = "\uFEFF";
    private static final Pattern CONTROLS = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

    private UserText() {}

    /** One user's text must not be able to steer another's terminal. */
    public static String printable(String text) {
        return CONTROLS.matcher(text).replaceAll("?");
    }

    /** Without the byte order mark that Windows tools put at the start of a file, and the JDK's decoder keeps. */
    public static String of(String decoded) {
        return decoded.startsWith(BYTE_ORDER_MARK) ? decoded.substring(1) : decoded;
    }
}
