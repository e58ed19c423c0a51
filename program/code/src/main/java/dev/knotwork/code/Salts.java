package dev.knotwork.code;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Stored;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Collection;
import java.util.List;

/**
 * The functions whose saved results an operator has dropped. A function's salt is part of the identity of every function
 * that can call it, so all of those get new keys, and nothing else does.
 *
 * @param lines each is a name such as {@code Model.value} or {@code com.acme.Model.value}, a space, and a salt
 */
public record Salts(List<String> lines) {
    public static final Salts NONE = new Salts(List.of());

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
        return new Salts(lines.stream()
                .filter(line ->
                        functions.stream().anyMatch(function -> names(line.substring(0, line.indexOf(' ')), function)))
                .toList());
    }

    /** A name covers every overload, and may leave out packages and outer classes, as the table after a run does. */
    public static boolean names(String name, Symbol function) {
        return dotted(function.owner() + "." + function.name()).endsWith(dotted(name));
    }

    private static String dotted(String name) {
        return "." + name.replace('/', '.').replace('$', '.');
    }
}
