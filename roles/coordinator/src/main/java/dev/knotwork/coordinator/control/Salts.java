package dev.knotwork.coordinator.control;

import dev.knotwork.KnotworkException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The functions whose results have been dropped, each with the number that clients add to its identity. */
final class Salts {
    /** Together these keep the whole list, which every client fetches, within one message. */
    private static final int MOST_NAMES = 1000;

    private static final int MOST_NAME_CHARS = 200;

    private static final String IDENTIFIER = "\\p{javaJavaIdentifierStart}[\\p{javaJavaIdentifierPart}&&\\P{Cc}]*";

    private final LedgerWriter writer;
    private final Map<String, Long> salts = new TreeMap<>();

    Salts(Ledger ledger, LedgerWriter writer) {
        this.writer = writer;
        ledger.salts().forEach(salt -> salts.put(salt.function(), salt.number()));
    }

    /** A line for each function: its name, a space, and its salt. */
    String list() {
        return salts.entrySet().stream()
                .map(salt -> salt.getKey() + " " + HexFormat.of().toHexDigits(salt.getValue()))
                .collect(Collectors.joining("\n"));
    }

    /**
     * Gives a function a new salt, and runs an action once that is durable.
     *
     * @param arguments its name, and a salt in hex. The client draws that, so a repeated query drops nothing more.
     */
    void drop(List<String> arguments, Runnable then) {
        String function = arguments.isEmpty() ? "" : arguments.getFirst();
        if (arguments.size() != 2
                || function.length() > MOST_NAME_CHARS
                || !function.matches(IDENTIFIER + "(\\." + IDENTIFIER + ")+")
                || !arguments.getLast().matches("\\p{XDigit}{16}")) {
            throw new KnotworkException("Name a function by its class and method, such as com.acme.Model.value, in at"
                    + " most " + MOST_NAME_CHARS + " characters.");
        }
        if (salts.size() >= MOST_NAMES && !salts.containsKey(function)) {
            throw new KnotworkException("The cluster lists " + MOST_NAMES + " dropped functions, which is its limit."
                    + " Edit the function instead, or use `knotwork forget`.");
        }
        long number = HexFormat.fromHexDigitsToLong(arguments.getLast());
        writer.write(List.of(new Change.Salt(function, number)), () -> {
            salts.put(function, number);
            then.run();
        });
    }
}
