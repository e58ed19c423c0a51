package dev.knotwork.guard.runtime;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;

/**
 * A library's cache that its own methods can show, and whose entries a program can choose. It is a cache only in a program that
 * names none of those {@linkplain Trust.Kind#SHOWS methods}. In any other, a chosen entry is a change of static state.
 */
final class ShownCaches {
    private ShownCaches() {}

    /** Whether a write by this method, of a library's class, is such a change. A library may register its own constants. */
    static boolean isChange(Class<?> type, String method) {
        StaticState program = Layout.of(type).program;
        return program != null
                && Trust.has(Trust.Kind.CHOOSER, type.getName() + "." + method)
                && !(Scope.current() instanceof Initializer running
                        && Layout.of(running.type()).author == Layout.Author.LIBRARY)
                && Trust.methodsOf(Trust.Kind.SHOWS, type.getName()).stream()
                        .anyMatch(shows -> isNamed(program, type, shows));
    }

    /** A method that lists a cache first loads the usual entries. It does that with the initializer, so they are no change. */
    static void fill(Layout initialized) {
        StaticState program = initialized.program;
        if (program == null || !initialized.hasSetter) {
            return;
        }
        for (String shows : Trust.methodsOf(Trust.Kind.SHOWS, initialized.type.getName())) {
            if (isNamed(program, initialized.type, shows)) {
                for (Method method : Scope.asRuntime(initialized.type::getMethods)) {
                    if (method.getName().equals(shows)
                            && method.getParameterCount() == 0
                            && Modifier.isStatic(method.getModifiers())) {
                        call(method);
                    }
                }
            }
        }
    }

    private static void call(Method method) {
        try {
            var _ = MethodHandles.publicLookup().unreflect(method).invoke();
        } catch (RuntimeException | Error e) {
            throw e;
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }

    private static boolean isNamed(StaticState program, Class<?> type, String method) {
        return Scope.asRuntime(() -> program.isNamedByAuthors.test(type.getName() + "." + method));
    }
}
