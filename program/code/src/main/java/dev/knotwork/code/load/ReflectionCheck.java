package dev.knotwork.code.load;

import dev.knotwork.KnotworkException;
import dev.knotwork.code.identity.Cover;
import dev.knotwork.code.inputs.Machine;
import java.util.Objects;
import java.util.Set;

/**
 * Refuses a call of one function if a library reads declarations that its identity does not cover. They are data, so
 * {@link CodeCheck} sees no method run.
 */
final class ReflectionCheck {
    private final LibraryReflection libraries;
    private final Set<String> whole;
    private final Set<String> outlined;

    /** How many of the libraries' changes this function has been found to cover. */
    private volatile int passed;

    ReflectionCheck(LibraryReflection libraries, Cover.Declarations covered) {
        this.libraries = libraries;
        this.whole = covered.whole();
        this.outlined = covered.outlined();
    }

    /** One of the program's own classes is about to be read. */
    void check(Class<?> type, boolean onlyOutline) {
        String name = LibraryReflection.nameOf(type);
        if (!covers(name, onlyOutline) && libraries.isAskedByLibrary()) {
            throw refusal(Objects.requireNonNull(type.getClassLoader()), "reads", name, "the function");
        }
    }

    /** The same for what a library may have kept from the calls of other functions. */
    void checkKept(ClassLoader loader, String function) {
        int changes = libraries.changes();
        if (changes != passed) {
            libraries.foundFrom(whole).forEach((name, onlyOutline) -> {
                if (!covers(name, onlyOutline)) {
                    throw refusal(loader, "may have kept", name, function);
                }
            });
            passed = changes;
        }
    }

    private boolean covers(String name, boolean onlyOutline) {
        return whole.contains(name) || (onlyOutline && outlined.contains(name));
    }

    private static KnotworkException refusal(ClassLoader loader, String deed, String name, String function) {
        return Machine.refuseIn(
                loader,
                "A library " + deed + " the declarations of " + name.replace('/', '.') + ", which the code of "
                        + function
                        + " does not lead to, so an edit to that class would not make it run again. Write "
                        + name.replaceAll(".*[/$]", "") + ".class in the function, or list the class's full name in any"
                        + " resource of your jar, unless it has a main method.");
    }
}
