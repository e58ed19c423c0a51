package dev.knotwork.values.check;

import dev.knotwork.values.content.Refusal;
import dev.knotwork.values.form.Codecs;
import dev.knotwork.values.form.FieldLayout;
import dev.knotwork.values.form.Forms;
import dev.knotwork.values.form.GuavaForms;
import dev.knotwork.values.form.Member;
import dev.knotwork.values.form.ScalarForms;
import dev.knotwork.values.form.SerialHooks;
import dev.knotwork.values.form.Slot;
import dev.knotwork.values.form.Substitutes;
import dev.knotwork.values.form.Views;
import dev.knotwork.values.program.ProgramClasses;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Finds, from declarations alone, every type that a function could not be passed or could not return. */
public final class UnsupportedTypes {
    private final Codecs codecs;
    private final ProgramClasses program;
    private final Function<Class<?>, List<Class<?>>> subtypes;
    private final Set<Class<?>> seen = new HashSet<>();
    private final List<String> found = new ArrayList<>();

    private UnsupportedTypes(ClassLoader loader, ProgramClasses program, Function<Class<?>, List<Class<?>>> subtypes) {
        this.codecs = new Codecs(loader);
        this.program = program;
        this.subtypes = subtypes;
    }

    /**
     * A sentence for each place. It initializes no class.
     *
     * @param subtypes gives the program's own classes that extend or implement one of its own
     */
    public static List<String> in(
            Method function, ProgramClasses program, Function<Class<?>, List<Class<?>>> subtypes) {
        UnsupportedTypes search =
                new UnsupportedTypes(function.getDeclaringClass().getClassLoader(), program, subtypes);
        if (!Modifier.isStatic(function.getModifiers())) {
            search.visit(function.getDeclaringClass(), "its object");
        }
        Type[] parameters = function.getGenericParameterTypes();
        for (int i = 0; i < parameters.length; i++) {
            search.visit(parameters[i], "parameter " + (i + 1));
        }
        search.visit(function.getGenericReturnType(), "its result");
        return search.found;
    }

    private void visit(Type declared, String place) {
        visit(Slot.of(declared), place);
    }

    private void visit(Slot slot, String place) {
        Class<?> type = slot.type;
        try {
            if (type.isPrimitive() || type.isEnum() || type == Class.class || codecs.serves(type)) {
                return;
            }
            if (type.isArray()) {
                visit(type.componentType(), place);
            } else if (Member.isJdk(type) && !mayBeSupported(type)) {
                throw Substitutes.refuse(type);
            } else {
                slot.arguments().forEach(argument -> visit(argument, place));
                if (!Member.isJdk(type) && Forms.builtIn(type) == null && seen.add(type)) {
                    visitFields(type);
                }
            }
        } catch (Refusal refusal) {
            found.add("In " + place + ", " + refusal.getMessage() + ".");
        }
    }

    private void visitFields(Class<?> type) {
        if (!program.isLibrary(type)) {
            subtypes.apply(type).forEach(subtype -> visit(subtype, "a kind of " + type.getSimpleName()));
        } else if (GuavaForms.of(type) != null || SerialHooks.inherited(type, "writeReplace") != null) {
            return;
        }
        if (Modifier.isAbstract(type.getModifiers())) {
            return;
        }
        List<Field> fields = type.isRecord()
                ? Member.declaredBy(type)
                : new FieldLayout(type, program)
                        .state.stream().map(member -> member.field).toList();
        for (Field field : fields) {
            if (program.isLibrary(field.getDeclaringClass())
                    && field.getType().isAnnotationPresent(FunctionalInterface.class)) {
                continue; // A library's own lambdas can be copied.
            }
            visit(
                    field.getGenericType(),
                    "the field " + field.getDeclaringClass().getTypeName() + "." + field.getName());
        }
    }

    /** Whether a type of the JDK, or one of its subtypes, has a form. A function type's objects are usually lambdas. */
    private static boolean mayBeSupported(Class<?> type) {
        if (Forms.hasBuiltInSubtype(type) || ScalarForms.named(type) != null || Views.kindOf(type) != Views.Kind.NONE) {
            return true;
        }
        return Modifier.isAbstract(type.getModifiers())
                && (Collection.class.isAssignableFrom(type)
                        || Map.class.isAssignableFrom(type)
                        || type == Enum.class
                        || type == Record.class);
    }
}
