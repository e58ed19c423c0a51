package dev.knotwork.protocol;

import dev.knotwork.KnotworkException;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Who has opened a link, by its certificate.
 *
 * @param proof tells a user's certificates apart. For a worker it is the name that it gave, which may be a pass.
 */
public record Caller(Kind kind, String user, String proof) {
    /** The user of the certificate that clients share. */
    public static final String SHARED = "client";

    /** The user of the workers' certificate, which any function can read. */
    public static final String WORKERS = "worker";

    private static final String OPERATORS = "operator";
    private static final List<String> ROLES = List.of(WORKERS, OPERATORS, "node");

    /** What an operator can see, and type. */
    private static final Pattern NAME = Pattern.compile("[^\\p{Cc}\\p{Cf}\\p{Cs}]{1,256}");

    public enum Kind {
        /** It has a node's certificate, which names no person, so its word is taken for that. */
        OPERATOR,
        USER,
        WORKER,
        /** A client of a cluster whose credentials know no users. Its word is taken too, but it is no operator. */
        UNNAMED
    }

    public static Caller operator(String login) {
        return new Caller(Kind.OPERATOR, login, "");
    }

    public boolean isOperator() {
        return kind == Kind.OPERATOR;
    }

    /** Whether it may act on what this user owns. */
    public boolean mayActFor(String owner) {
        return !isNamed() || user.equals(owner);
    }

    /** The user of a run that it opens under this name. An operator's run never falls to a certificate that many hold. */
    public String userOfRun(String claimed) {
        if (isNamed()) {
            return user;
        }
        return claimed.equals(SHARED) || claimed.equals(WORKERS) ? OPERATORS : claimed;
    }

    private boolean isNamed() {
        return kind == Kind.USER || kind == Kind.WORKER;
    }

    /** The one rule for who may get in and whom an order may name, so that whoever gets in can be shut out. */
    public static boolean isUsersName(String name) {
        return NAME.matcher(name).matches() && !ROLES.contains(name);
    }

    /** Returns the name, or throws unless a user may have it. */
    public static String checkName(String name) {
        if (!isUsersName(name)) {
            throw new KnotworkException(
                    "That is no user's name. A name has 1 to 256 visible characters, and is none of "
                            + String.join(", ", ROLES) + ".");
        }
        return name;
    }

    /** The same for a name that Knotwork itself issues, which is also a folder's. */
    public static String checkNewName(String name) {
        if (!name.matches("[A-Za-z0-9_][A-Za-z0-9._@-]{0,63}")) {
            throw new KnotworkException("That is no user's name. A name has 1 to 64 ASCII letters, digits and the marks"
                    + " . _ @ -, and begins with a letter, a digit or _.");
        } else if (ROLES.contains(name.toLowerCase(Locale.ROOT)) || name.equalsIgnoreCase("authority")) {
            throw new KnotworkException("The name " + name + " is reserved, so no user has it.");
        }
        return name;
    }
}
