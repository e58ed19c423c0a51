package dev.knotwork.code.statics;

import dev.knotwork.values.form.Inspection;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.Map;

/** The libraries' caches whose keys and values the program chooses: Guava's, Caffeine's, interners and memoized functions. */
final class KeyedCaches {
    private KeyedCaches() {}

    static boolean isOne(Object object) {
        String name = object.getClass().getName();
        return Contents.isCache(object)
                || isInterner(object)
                || name.equals("org.apache.commons.lang3.concurrent.Memoizer")
                || name.startsWith("io.vavr.Function1$$Lambda");
    }

    /** It loads nothing, and gives out its keys. */
    static boolean isInterner(Object object) {
        return object.getClass().getName().equals("com.google.common.collect.Interners$InternerImpl");
    }

    static Map<?, ?> entriesOf(Object cache) {
        if (cache instanceof Map<?, ?> view) {
            return view;
        }
        try {
            Method view = cache.getClass().getMethod("asMap");
            view.setAccessible(true);
            return RawObjects.reflect(() -> (Map<?, ?>) view.invoke(cache));
        } catch (NoSuchMethodException _) {
            return tableOf(cache);
        }
    }

    private static Map<?, ?> tableOf(Object function) {
        try {
            for (Field field : Contents.declaredBy(function.getClass())) {
                if ((Object) Inspection.getter(field).invokeExact(function) instanceof Map<?, ?> table) {
                    return table;
                }
            }
            return Map.of();
        } catch (Throwable e) {
            throw new Contents.Unreadable(function.getClass(), e);
        }
    }
}
