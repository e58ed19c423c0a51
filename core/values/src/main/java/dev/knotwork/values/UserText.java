package dev.knotwork.values;

/** Text that a user has saved with an editor. */
public final class UserText {
    private static final String BYTE_ORDER_MARK = "\uFEFF";

    private UserText() {}

    /** Without the byte order mark that Windows tools put at the start of a file, and the JDK's decoder keeps. */
    public static String of(String decoded) {
        return decoded.startsWith(BYTE_ORDER_MARK) ? decoded.substring(1) : decoded;
    }
}
