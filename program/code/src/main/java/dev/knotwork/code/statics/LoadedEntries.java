package dev.knotwork.code.statics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.knotwork.KnotworkException;
import dev.knotwork.guard.runtime.TrustedTypes;
import dev.knotwork.values.call.Signature;
import dev.knotwork.values.form.Immutability;
import dev.knotwork.values.form.Inspection;
import dev.knotwork.values.form.Values;
import dev.knotwork.values.raw.RawObjects;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The entries of loading caches whose values a client could have changed, or that {@code main} loaded under other defaults.
 * The caller names their keys, and a worker loads the same to compare the values, as it does with {@link Memos}.
 */
final class LoadedEntries {
    /** @param keys each is the number of a cache, a dot and an encoding */
    record Picked(String keys, @Nullable Object[] values) {}

    private static final String BETWEEN = ";";

    /** The {@code get} of Guava's or Caffeine's {@code LoadingCache}. */
    private static final ClassValue<Optional<Method>> GET = new ClassValue<>() {
        @Override
        protected Optional<Method> computeValue(Class<?> type) {
            if (!TrustedTypes.isContainer(type) || Map.class.isAssignableFrom(type)) {
                return Optional.empty();
            }
            return Arrays.stream(type.getMethods())
                    .filter(method -> method.getName().equals("get") && method.getParameterCount() == 1)
                    .filter(_ -> !type.getName().contains("Async"))
                    .filter(Method::trySetAccessible)
                    .findFirst();
        }
    };

    private final ClassLoader loader;

    @GuardedBy("this")
    private @Nullable Values values;

    @GuardedBy("this")
    private @Nullable Signature encoder;

    LoadedEntries(ClassLoader loader) {
        this.loader = loader;
    }

    private synchronized Values values() {
        if (values == null) {
            values = Inspection.withoutStore(loader);
        }
        return values;
    }

    private synchronized Signature encoder() {
        if (encoder == null) {
            encoder = Signature.of(values(), RawObjects.reflect(() -> Optional.class.getMethod("get")));
        }
        return encoder;
    }

    static boolean isCache(Object object) {
        return GET.get(object.getClass()).isPresent();
    }

    /** In a client: the entries that may not be a worker's. That is all of them if it may have loaded them otherwise. */
    Map<?, ?> inDoubt(Object cache, boolean mayLoadOtherwise) {
        IdentityHashMap<@Nullable Object, @Nullable Object> doubted = new IdentityHashMap<>();
        KeyedCaches.entriesOf(cache).forEach((key, value) -> {
            Object held =
                    value instanceof Future<?> task && task.state() == Future.State.SUCCESS ? task.resultNow() : value;
            if (KeyedCaches.isInterner(cache)
                    ? !Immutability.isImmutable(key, values())
                    : mayLoadOtherwise || !Immutability.isImmutable(held, values())) {
                doubted.put(key, value);
            }
        });
        return doubted;
    }

    /**
     * In a caller: as many of the doubted entries as fit in this many characters.
     *
     * @param whole is given each cache of which none is left out
     */
    Picked pick(List<Object> caches, Function<Object, Map<?, ?>> doubted, int room, Consumer<Object> whole) {
        SortedMap<String, @Nullable Object> picked = new TreeMap<>();
        for (int i = 0; i < caches.size(); i++) {
            Map<?, ?> entries = doubted.apply(caches.get(i));
            int before = picked.size();
            for (Map.Entry<?, ?> entry : entries.entrySet()) {
                String key = textOf(entry.getKey());
                String name = i + "." + key;
                room -= name.length() + BETWEEN.length();
                if (key == null || room < 0) {
                    break;
                }
                picked.put(name, entry.getValue());
            }
            if (picked.size() - before == entries.size()) {
                whole.accept(caches.get(i));
            }
        }
        return new Picked(String.join(BETWEEN, picked.keySet()), picked.values().toArray());
    }

    /** On a worker, whose own field may lead to fewer caches. */
    Picked load(List<Object> caches, String keys) {
        List<@Nullable Object> loaded = new ArrayList<>();
        for (String name : keys.isEmpty() ? new String[0] : keys.split(BETWEEN, -1)) {
            int dot = name.indexOf('.');
            int number = Integer.parseInt(name.substring(0, dot));
            if (number < caches.size()) {
                loaded.add(load(caches.get(number), Base64.getDecoder().decode(name.substring(dot + 1))));
            }
        }
        return new Picked(keys, loaded.toArray());
    }

    private @Nullable Object load(Object cache, byte[] key) {
        try {
            return GET.get(cache.getClass())
                    .orElseThrow()
                    .invoke(cache, encoder().decodeOutcome(key));
        } catch (Throwable thrown) {
            // Reflection and Guava each wrap an error, such as one that stops the call.
            Throwable cause = thrown instanceof InvocationTargetException ? thrown.getCause() : thrown;
            if (cause instanceof Error error) {
                throw error.getCause() instanceof Error inner ? inner : error;
            }
            throw new Contents.Unreadable(cache.getClass(), thrown);
        }
    }

    /** Null for a key that a worker could not be given. */
    private @Nullable String textOf(Object key) {
        try {
            return Immutability.isImmutable(key, values())
                    ? Base64.getEncoder().encodeToString(encoder().encodeResult(key))
                    : null;
        } catch (KnotworkException | UnsupportedOperationException _) {
            return null;
        }
    }
}
