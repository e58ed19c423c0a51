package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;

/** The functions whose results have been dropped, each with the number that clients add to its identity. */
final class Salts {
    /** Together these keep the whole list, which every client fetches, within one message. */
    private static final int MOST_NAMES = 1000;

    private static final int MOST_NAME_CHARS = 200;

    private static final String IDENTIFIER = "\\p{javaJavaIdentifierStart}[\\p{javaJavaIdentifierPart}&&\\P{Cc}]*";

    /** Sets a name apart from those that release 0.1.0 stored, whose salts are in first answers' keys and must stay. */
    private static final String MARK = "=";

    private Salts() {}

    static Change.Salt of(String function, long number) {
        return new Change.Salt(MARK + function, number);
    }

    /** A line for each function: its stored name, a space, and its salt. */
    static String list(Ledger ledger) {
        return ledger.salts().stream()
                .sorted(Comparator.comparing(Change.Salt::function))
                .map(salt -> salt.function() + " " + HexFormat.of().toHexDigits(salt.number()))
                .collect(Collectors.joining("\n"));
    }

    /** Throws unless a function of this name may be given a new salt. */
    static void check(Ledger ledger, String function) {
        if (function.length() > MOST_NAME_CHARS || !function.matches(IDENTIFIER + "(\\." + IDENTIFIER + ")+")) {
            throw new KnotworkException("Name a function by its class and method, such as com.acme.Model.value, in at"
                    + " most " + MOST_NAME_CHARS + " characters.");
        }
        List<Change.Salt> salts = ledger.salts();
        if (salts.size() >= MOST_NAMES
                && salts.stream().noneMatch(salt -> salt.function().equals(MARK + function))) {
            throw new KnotworkException("The cluster lists " + MOST_NAMES + " dropped functions, which is its limit."
                    + " Edit the function instead, or use `knotwork forget`.");
        }
    }
}
