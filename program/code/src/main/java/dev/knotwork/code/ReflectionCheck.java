package dev.knotwork.code;

import dev.knotwork.code.inputs.Machine;
import dev.knotwork.code.reach.Catalog;
import dev.knotwork.code.reach.Part;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a call of one function if a library reads declarations that its identity does not cover. They are data, so
 * {@link CodeCheck} sees no method run.
 */
final class ReflectionCheck {
    private final Catalog catalog;
    private final Set<String> whole;
    private final Set<String> outlined;

    private ReflectionCheck(Catalog catalog, Coverage coverage) {
        this.catalog = catalog;
        this.whole = subjects(coverage, Part.Kind.WHOLE);
        this.outlined = subjects(coverage, Part.Kind.OUTLINE);
    }

    /** Null if the function calls no library that may use reflection. */
    static @Nullable ReflectionCheck of(Catalog catalog, Coverage coverage) {
        return coverage.reach.callsLibraries() ? new ReflectionCheck(catalog, coverage) : null;
    }

    private static Set<String> subjects(Coverage coverage, Part.Kind kind) {
        return coverage.parts.keySet().stream()
                .filter(part -> part.kind() == kind)
                .map(Part::subject)
                .collect(Collectors.toUnmodifiableSet());
    }

    void check(Class<?> type, boolean onlyOutline) {
        String name = nameOf(type);
        if (catalog.isOwn(name)
                && !whole.contains(name)
                && !(onlyOutline && outlined.contains(name))
                && isAskedByLibrary()
                && CodeCheck.canChangeAnswer()) {
            throw Machine.refuseIn(
                    Objects.requireNonNull(type.getClassLoader()),
                    "A library reads the declarations of " + type.getName() + ", which the function's code does not"
                            + " lead to, so an edit to that class would not make it run again. Write "
                            + type.getSimpleName() + ".class in the function, or list the class's full name in any"
                            + " resource of your jar, unless it has a main method.");
        }
    }

    /** Whether the nearest caller outside the JDK is a library. The barrier lies in a module of the JDK, and asks for itself. */
    private boolean isAskedByLibrary() {
        return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
                .walk(frames -> frames.<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                        .dropWhile(caller -> caller != Class.class)
                        .filter(caller -> !caller.getModule().isNamed()
                                || caller.getName().startsWith("dev.knotwork."))
                        .findFirst())
                .filter(caller -> caller.getClassLoader() instanceof ProgramLoader
                        && catalog.classes.isBundled(nameOf(caller))
                        && !catalog.isOwn(nameOf(caller)))
                .isPresent();
    }

    private static String nameOf(Class<?> type) {
        return type.getName().replace('.', '/');
    }
}
