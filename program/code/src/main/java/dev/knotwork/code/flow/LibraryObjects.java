package dev.knotwork.code.flow;

import static java.lang.constant.ConstantDescs.INIT_NAME;

import dev.knotwork.code.classfile.Listing;
import dev.knotwork.code.classfile.Symbol;
import dev.knotwork.code.library.Classes;
import dev.knotwork.code.reach.Catalog;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.reflect.AccessFlag;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * How a program's authors use their libraries' objects. That tells one which keeps the work in hand, like a solver or an
 * accumulator, from one which only fills caches, like a JSON mapper.
 */
final class LibraryObjects {
    private static final Pattern COMMAND =
            Pattern.compile("(clear|reset|add|increment|put|set|remove|accept|update|append)([A-Z].*)?");

    private final Classes classes;
    private final Catalog catalog;
    private final Set<String> made = new HashSet<>();
    private final Set<String> called = new HashSet<>();
    private final Set<String> commanded = new HashSet<>();
    private final Map<String, Boolean> handled = new HashMap<>();
    private final Map<Symbol, Boolean> inputs = new HashMap<>();

    LibraryObjects(Catalog catalog) {
        this.catalog = catalog;
        this.classes = catalog.classes;
        for (String type : catalog.authored) {
            for (MethodModel method : classes.methods(type)) {
                for (Symbol call : catalog.facts(method).direct) {
                    if (call.name().equals(INIT_NAME) && isLibrarys(call.owner())) {
                        made.add(call.owner());
                    }
                }
                for (Symbol call : catalog.facts(method).virtual) {
                    if (isLibrarys(call.owner())) {
                        called.add(call.owner());
                        if (COMMAND.matcher(call.name()).matches()) {
                            commanded.add(call.owner());
                        }
                    }
                }
            }
        }
    }

    boolean isLibrarys(String type) {
        return classes.isBundled(type) && !catalog.authored.contains(type);
    }

    /** Whether the authors call a constructor of this class. */
    boolean isMade(String type) {
        return made.contains(type);
    }

    /** Whether the authors may tell the object in this field to add, clear or the like. */
    boolean isCommanded(Symbol field) {
        List<String> types = Classes.namedIn(field.descriptor());
        // What kind of library object a holder or a collection leads to is not known.
        return types.stream().anyMatch(this::isLibrarys)
                ? types.stream().anyMatch(commanded::contains)
                : !commanded.isEmpty();
    }

    /**
     * Whether a change to this field shows that an object which the authors handle works in place: it keeps a call's
     * input there, or fills an array of numbers. A library that marks a field volatile has thought of threads.
     *
     * @param assigned whether the field gets a new value, as opposed to a change in what it holds
     */
    boolean holdsWork(Symbol field, boolean assigned) {
        FieldModel declared = isLibrarys(field.owner()) ? classes.resolveField(field) : null;
        return declared != null
                && !declared.flags().has(AccessFlag.VOLATILE)
                && handled.computeIfAbsent(field.owner(), this::isHandled)
                && (assigned
                        ? inputs.computeIfAbsent(field, this::keepsInput)
                        : field.descriptor().matches("\\[+."));
    }

    /** A lazy value is looked at before it is set, or needs no parameter. */
    private boolean keepsInput(Symbol field) {
        return catalog.subtypes(field.owner()).stream()
                .flatMap(type -> classes.methods(type).stream())
                .anyMatch(method -> overwrites(method, field));
    }

    private boolean isHandled(String type) {
        Set<String> subtypes = catalog.subtypes(type);
        return !Collections.disjoint(subtypes, made)
                || subtypes.stream().anyMatch(subtype -> !Collections.disjoint(classes.ancestors(subtype), called));
    }

    private static boolean overwrites(MethodModel method, Symbol field) {
        if (method.methodTypeSymbol().parameterCount() == 0
                || method.methodName().equalsString(INIT_NAME)) {
            return false;
        }
        return method.code().stream()
                .flatMap(code -> new Listing(code).instructions.stream())
                .filter(instruction -> instruction instanceof FieldInstruction access
                        && access.name().equalsString(field.name()))
                .limit(1)
                .anyMatch(first -> first.opcode() == Opcode.PUTFIELD);
    }
}
