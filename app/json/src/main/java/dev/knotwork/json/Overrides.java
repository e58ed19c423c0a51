package dev.knotwork.json;

import com.fasterxml.jackson.databind.JavaType;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.List;

/** Finds the method that Java runs when an instance method is called on an object of some class. */
final class Overrides {
    private Overrides() {}

    static Method select(Method named, Class<?> receiver, ClassJson classes) {
        if (Modifier.isPrivate(named.getModifiers())) {
            return named;
        }
        JavaType owner = classes.type(receiver);
        List<Method> alike = ClassJson.supertypes(receiver)
                .flatMap(type -> Arrays.stream(type.getDeclaredMethods()))
                .filter(method -> method.getName().equals(named.getName())
                        && !method.isBridge()
                        && (method.getModifiers() & (Modifier.STATIC | Modifier.PRIVATE)) == 0
                        && (Arrays.equals(method.getParameterTypes(), named.getParameterTypes())
                                || parameters(method, owner, classes).equals(parameters(named, owner, classes))))
                .toList();
        Method chosen = named;
        // From the top down, since a method may override one of another package only through one between them.
        for (Method method : alike.reversed()) {
            if (takesOver(method, chosen)) {
                chosen = method;
            }
        }
        return chosen;
    }

    private static boolean takesOver(Method method, Method earlier) {
        Class<?> lower = method.getDeclaringClass();
        Class<?> upper = earlier.getDeclaringClass();
        if (upper.isInterface()) {
            return !lower.isInterface() || upper.isAssignableFrom(lower);
        }
        boolean visible = (earlier.getModifiers() & (Modifier.PUBLIC | Modifier.PROTECTED)) != 0
                || upper.getPackageName().equals(lower.getPackageName());
        return visible && upper.isAssignableFrom(lower);
    }

    private static List<Class<?>> parameters(Method method, JavaType owner, ClassJson classes) {
        return Arrays.stream(method.getGenericParameterTypes())
                .<Class<?>>map(type -> classes.memberType(owner, method.getDeclaringClass(), type)
                        .getRawClass())
                .toList();
    }
}
