package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import dev.knotwork.store.forget.Mending;
import dev.knotwork.values.content.Recomputable;
import java.util.HexFormat;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The functions whose results have been dropped, each with the number that clients add to its identity. */
final class SaltBook {
    /** Together these keep the whole list, which every client fetches, within one message. */
    private static final int MOST_NAMES = 1000;

    private static final int MOST_NAME_CHARS = 200;

    private static final String CHARACTER = "[\\p{javaJavaIdentifierPart}&&\\P{Cc}]";
    private static final String METHOD = "\\p{javaJavaIdentifierStart}" + CHARACTER + "*";

    /** A package or a class. The name of a local or anonymous class begins with a digit. */
    private static final String OWNER = "[\\p{javaJavaIdentifierStart}\\d]" + CHARACTER + "*";

    /** Sets a name apart from those that earlier builds stored, whose salts are in first answers' keys and must stay. */
    private static final String MARK = "===";

    private SaltBook() {}

    static Change.Salt of(String function, long number) {
        return new Change.Salt(storedName(function), number);
    }

    private static String storedName(String function) {
        return function.contains("=")
                ? function.replace(Recomputable.ALLOW_NEW, Recomputable.ALLOWED_REKEYED)
                : MARK + function;
    }

    /** Notes, ahead of its first run, that a new cluster has no results of an earlier release. */
    static void noteIfNew(Ledger ledger, LedgerWriter writer, long now) {
        if (!ledger.hasRuns() && !leftByReleases(ledger).isEmpty()) {
            writer.writeLazily(of(Recomputable.UPGRADED, Recomputable.NONE_LEFT), now);
        }
    }

    /** The names for what earlier releases may have left, if it has had a run. */
    private static List<String> leftByReleases(Ledger ledger) {
        long gone = find(ledger, Recomputable.UPGRADED).orElse(-1) + 1;
        return Recomputable.LEFT_BY_RELEASES.stream().skip(gone).toList();
    }

    /** A line for each function, the latest last: its stored name, a space, and its salt. */
    static String list(Ledger ledger) {
        List<String> left = ledger.hasRuns() ? leftByReleases(ledger) : List.of();
        return Stream.concat(
                        left.stream().map(name -> of(name, 0)),
                        ledger.salts().stream().filter(salt -> !salt.function().equals(Recomputable.UPGRADED)))
                .map(salt -> salt.function() + " " + HexFormat.of().toHexDigits(salt.number()))
                .collect(Collectors.joining("\n"));
    }

    static Mending.Cuts cuts(Ledger ledger) {
        return new Mending.Cuts(numberOf(ledger, Recomputable.FORGOTTEN), numberOf(ledger, Recomputable.FREED));
    }

    static long numberOf(Ledger ledger, String name) {
        return find(ledger, name).orElse(0);
    }

    private static OptionalLong find(Ledger ledger, String name) {
        return ledger.salts().stream()
                .filter(salt -> salt.function().equals(name))
                .mapToLong(Change.Salt::number)
                .findAny();
    }

    /** Throws unless a function of this name may be given a new salt. */
    static void check(Ledger ledger, String function) {
        if (function.equals(Recomputable.UPGRADED)
                || function.equals(Recomputable.FORGOTTEN)
                || function.equals(Recomputable.FREED)
                || function.equals(Recomputable.MENDED)) {
            return;
        }
        String name = function.replaceFirst("^(" + Recomputable.KEEP + "|" + Recomputable.ALLOW_NEW + ")", "");
        if (name.length() > MOST_NAME_CHARS || !name.matches("(" + OWNER + "\\.)+" + METHOD)) {
            throw new KnotworkException("Name a function by its class and method, such as com.acme.Model.value, in at"
                    + " most " + MOST_NAME_CHARS + " characters.");
        }
        List<Change.Salt> salts = ledger.salts();
        if (salts.size() >= MOST_NAMES
                && !function.equals(Recomputable.FROM_FIRST_ANSWERS)
                && salts.stream().noneMatch(salt -> salt.function().equals(storedName(function)))) {
            throw new KnotworkException("The cluster lists " + MOST_NAMES + " dropped functions, which is its limit."
                    + " Edit the function instead, or use `knotwork forget`.");
        }
    }
}
