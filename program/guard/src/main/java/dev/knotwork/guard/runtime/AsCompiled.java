package dev.knotwork.guard.runtime;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;

/**
 * Has reflection, and so serialization too, show each class as it was before weaving. The patched JDK calls this while
 * it starts, so it can use no lambda.
 */
public final class AsCompiled {
    private AsCompiled() {}

    /** Takes what the JVM has just listed, and leaves out the added methods. Those whose code has moved get their modifiers back. */
    public static Method[] methods(Method[] woven) {
        Method[] shown = new Method[woven.length];
        int count = 0;
        for (Method method : woven) {
            int compiled = method.getDeclaringClass().getClassLoader() instanceof GuardedLoader loader
                    ? loader.compiledModifiers(method)
                    : method.getModifiers();
            if (compiled == GuardedLoader.ADDED || method.getName().startsWith(Barrier.FIELD_CHECK)) {
                continue;
            }
            int modifiers = method.getModifiers();
            int moved = (compiled ^ modifiers) & (Modifier.SYNCHRONIZED | Modifier.NATIVE);
            if (moved != 0) {
                long offset = Vm.objectFieldOffset(Method.class, "modifiers");
                var _ = Vm.compareAndSetInt(method, offset, modifiers, modifiers ^ moved);
            }
            shown[count++] = method;
        }
        return Arrays.copyOf(shown, count);
    }

    /** What the JVM calls a loader in its messages, such as that of a failed cast. */
    public static String nameOf(String own, ClassLoader loader) {
        return loader instanceof GuardedLoader ? "'app'" : own;
    }
}
