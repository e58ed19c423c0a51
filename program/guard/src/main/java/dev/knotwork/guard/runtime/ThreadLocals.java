package dev.knotwork.guard.runtime;

import java.lang.ref.Reference;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/** Lists a thread's thread-locals, for which the JDK has no method. It works only on the patched JDK. */
public final class ThreadLocals {
    private static final List<Field> MAPS =
            List.of(field(Thread.class, "threadLocals"), field(Thread.class, "inheritableThreadLocals"));
    private static final Field TABLE = field(MAPS.getFirst().getType(), "table");

    private ThreadLocals() {}

    /** Those that have a value on this thread, and some others with them. */
    public static Set<Object> ofThisThread(Set<Object> others) {
        Set<Object> all = others;
        try {
            for (Field field : MAPS) {
                Object map = field.get(Thread.currentThread());
                if (map != null) {
                    Set<Object> more = Collections.newSetFromMap(new IdentityHashMap<>());
                    more.addAll(all);
                    for (Reference<?> entry : (Reference<?>[]) TABLE.get(map)) {
                        more.add(entry == null ? null : entry.get());
                    }
                    all = more;
                }
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError(e.getMessage(), e);
        }
        return all;
    }

    private static Field field(Class<?> owner, String name) {
        try {
            Field field = owner.getDeclaredField(name);
            field.setAccessible(true);
            return field;
        } catch (NoSuchFieldException e) {
            throw new LinkageError("Knotwork needs JDK 25", e);
        }
    }
}
