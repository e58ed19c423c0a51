package dev.knotwork.code.load;

import dev.knotwork.KnotworkException;
import dev.knotwork.guard.runtime.LateSettings;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.time.zone.ZoneRulesProvider;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/** Finds and calls {@code main} by the rules of the Java 25 launcher. */
final class Launcher {
    private Launcher() {}

    static void run(ClassLoader loader, String className, String[] args) throws Throwable {
        Class<?> type;
        try {
            type = Class.forName(className, false, loader);
        } catch (ClassNotFoundException | NoClassDefFoundError e) {
            throw new KnotworkException("Cannot load the jar's Main-Class, " + className + ": " + e, e);
        }
        Method main = find(type, String[].class)
                .or(() -> find(type))
                .orElseThrow(() -> new KnotworkException(
                        className + " has no method `void main()` or `void main(String[])` that is not private."));
        // The JDK looks for these once, and did so before the program was loaded.
        ServiceLoader.load(ZoneRulesProvider.class, loader).forEach(ZoneRulesProvider::registerProvider);
        LateSettings.beforeMain(KnotworkException::new);
        Class.forName(className, true, loader);
        main.setAccessible(true);
        // Handles, unlike reflection, add no frames to a stack trace and do not wrap exceptions.
        MethodHandle call = MethodHandles.lookup().unreflect(main).asFixedArity();
        if (!Modifier.isStatic(main.getModifiers())) {
            call = call.bindTo(instantiate(type));
        }
        if (main.getParameterCount() == 0) {
            call.invoke();
        } else {
            call.invoke(args);
        }
    }

    private static Optional<Method> find(Class<?> type, Class<?>... parameters) {
        Stream<Method> declared = Stream.<Class<?>>iterate(type, Objects::nonNull, Class::getSuperclass)
                .flatMap(owner -> Arrays.stream(owner.getDeclaredMethods()));
        return Stream.concat(declared, Arrays.stream(type.getMethods()))
                .filter(method ->
                        method.getName().equals("main") && Arrays.equals(method.getParameterTypes(), parameters))
                .findFirst()
                .filter(method -> method.getReturnType() == void.class && !Modifier.isPrivate(method.getModifiers()));
    }

    private static Object instantiate(Class<?> type) throws Throwable {
        Constructor<?> constructor = Arrays.stream(type.getDeclaredConstructors())
                .filter(candidate -> candidate.getParameterCount() == 0
                        && !Modifier.isPrivate(candidate.getModifiers())
                        && !Modifier.isAbstract(type.getModifiers()))
                .findAny()
                .orElseThrow(() -> new KnotworkException(type.getName()
                        + " has an instance main method, so it needs a constructor with no parameters that is not"
                        + " private."));
        constructor.setAccessible(true);
        return MethodHandles.lookup().unreflectConstructor(constructor).invoke();
    }
}
