package dev.knotwork.code;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Stored;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.function.Supplier;

/**
 * The functions whose saved results an operator has dropped. A function's salt is part of the identity of every function
 * that can call it, so all of those get new keys, and nothing else does.
 *
 * @param lines each is a name such as {@code Model.value} or {@code com.acme.Model.value}, a space, and a salt. It
 *     begins with {@code =} unless release 0.1.0 made it.
 */
public record Salts(List<String> lines) {
    public static final Salts NONE = new Salts(List.of());

    private static final String MARK = "=";

    /** Reads the cluster's answer to the query {@code salts}. */
    public static Salts parse(String text) {
        return new Salts(text.lines().toList());
    }

    static Salts read(DataInput in) throws IOException {
        return new Salts(Stored.readTexts(in));
    }

    void write(DataOutput out) throws IOException {
        Stored.writeTexts(out, lines);
    }

    /** Those that apply to any of these functions. */
    Salts of(Collection<Symbol> functions) {
        return new Salts(lines.stream().filter(line -> applies(line, functions)).toList());
    }

    /**
     * Those that apply to a first answer. It cannot be computed again, so it goes only with a function that its code
     * calls, and not with all that reflection might. Release 0.1.0 counted more, and its keys must still be found.
     *
     * @param counted what an ordinary function with the same reach would have
     */
    static Salts ofFirstAnswer(Salts counted, Supplier<Collection<Symbol>> called) {
        return new Salts(counted.lines.stream()
                .filter(line -> !line.startsWith(MARK) || applies(line, called.get()))
                .toList());
    }

    private static boolean applies(String line, Collection<Symbol> functions) {
        String name = line.substring(line.startsWith(MARK) ? MARK.length() : 0, line.indexOf(' '));
        return functions.stream().anyMatch(function -> names(name, function));
    }

    /** A name covers every overload, and may leave out packages and outer classes, as the table after a run does. */
    public static boolean names(String name, Symbol function) {
        return dotted(function.owner() + "." + function.name()).endsWith(dotted(name));
    }

    private static String dotted(String name) {
        return "." + name.replace('/', '.').replace('$', '.');
    }
}
