package dev.knotwork.code.statics;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.MethodModel;
import java.lang.reflect.Field;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * The fields of a library that lie on the way of a change that the authors' code asks for. A graph's {@code
 * setEdgeWeight}, for example, passes through two private helpers before it assigns a field of an edge.
 *
 * <p>It starts at the methods whose names say that they change something, and follows their calls through the library,
 * into every implementation. It goes by class files alone, so a client and a worker find the same fields.
 */
final class DelegatedChanges {
    private static final Pattern CHANGE =
            Pattern.compile("(set|put|add|remove|clear|insert|update|register|increment)([A-Z].*)?");

    /** Much further than this, the calls reach most of a library, and the caches that are not named as such. */
    private static final int MOST_STEPS = 6;

    private final Set<String> fields = new HashSet<>();

    DelegatedChanges(Catalog catalog, LibraryCalls library) {
        List<Symbol> calls = catalog.authored.stream()
                .flatMap(type -> catalog.classes.methods(type).stream())
                .flatMap(library::callsIn)
                .filter(DelegatedChanges::isNamedAsChange)
                .toList();
        Set<Symbol> seen = new HashSet<>();
        for (int step = 0; step < MOST_STEPS; step++) {
            // A hash table's fields depend on its history and on identity hash codes.
            List<MethodModel> reached = calls.stream()
                    .filter(seen::add)
                    .flatMap(library::implementations)
                    .filter(method -> !Symbol.of(method).owner().contains("Hash"))
                    .toList();
            reached.forEach(method -> fields.addAll(library.fieldsIn(method)));
            calls = reached.stream().flatMap(library::callsIn).toList();
        }
    }

    static boolean isNamedAsChange(Symbol call) {
        return CHANGE.matcher(call.name()).matches();
    }

    boolean uses(Field field) {
        return fields.contains(LibraryCalls.nameOf(field));
    }
}
