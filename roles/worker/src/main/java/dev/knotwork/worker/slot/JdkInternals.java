package dev.knotwork.worker.slot;

import java.lang.invoke.MethodHandles;
import java.lang.reflect.Method;

/** Reaches the JDK's private members. The launcher opens only java.lang, since the cache of loaded classes is tied to the flags. */
final class JdkInternals {
    private JdkInternals() {}

    static MethodHandles.Lookup lookupIn(Class<?> type) throws ReflectiveOperationException {
        Method open = Module.class.getDeclaredMethod("implAddOpens", String.class, Module.class);
        open.setAccessible(true);
        open.invoke(type.getModule(), type.getPackageName(), JdkInternals.class.getModule());
        return MethodHandles.privateLookupIn(type, MethodHandles.lookup());
    }
}
