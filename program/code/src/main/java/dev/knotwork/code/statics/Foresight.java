package dev.knotwork.code.statics;

import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Facts;
import dev.knotwork.code.reach.Reach;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.reflect.AccessFlag;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Divides the code that a routine may run. What its calls and declared types lead to is <em>foreseen</em>, and is taken
 * to run. The rest, which only reflection or a parameter of type {@code Object} could bring, counts once it has run.
 * A worker notes that in its program's stamps, so a saved result tells of it too.
 */
public final class Foresight {
    /** The note that an object of a large library has been copied. Its methods have no checks. */
    public static final String LIBRARY_OBJECT = "library object";

    private Foresight() {}

    /** The note that a method has run unforeseen. */
    public static String noteOf(Symbol method) {
        return "method " + method;
    }

    public static Set<Symbol> methods(Catalog catalog, Symbol routine) {
        MethodModel method = Objects.requireNonNull(catalog.classes.resolve(routine));
        return new Reach(catalog, List.of(method), false, false).methods.keySet();
    }

    /** Whether running it can bring static state into an answer, other than through a method with a check of its own. */
    public static boolean needsNote(Catalog catalog, MethodModel method) {
        if (method.methodName().equalsString(CLASS_INIT_NAME)) {
            return false; // It counts wherever its class is used.
        }
        Facts facts = catalog.facts(method);
        return Classes.isKnot(method)
                || facts.handles.stream().anyMatch(target -> catalog.classes.isBundled(target.owner()))
                || facts.fields.stream().anyMatch(field -> isShared(catalog, field))
                || StaticReads.namesLibrary(catalog, facts)
                || facts.calls().anyMatch(call -> StaticReads.isKnot(catalog, call));
    }

    private static boolean isShared(Catalog catalog, Symbol named) {
        FieldModel field = catalog.classes.isBundled(named.owner()) ? catalog.classes.resolveField(named) : null;
        return field != null
                && !field.flags().has(AccessFlag.SYNTHETIC)
                && (field.flags().has(AccessFlag.STATIC)
                        || catalog.classes.ancestors(named.owner()).contains("java/lang/Enum"));
    }

    /** All that these methods lead to, and all that is foreseen for the functions among that. */
    static Reach from(Catalog catalog, List<MethodModel> methods, boolean takesAnything) {
        Set<MethodModel> roots = new LinkedHashSet<>(methods);
        while (true) {
            Reach reach = new Reach(catalog, List.copyOf(roots), false, takesAnything);
            Stream<MethodModel> functions = reach.methods.values().stream().filter(Classes::isKnot);
            if (!roots.addAll(functions.toList())) {
                return reach;
            }
        }
    }
}
