package dev.knotwork.code.statics;

import dev.knotwork.values.form.Inspection;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The memoized suppliers that one static field leads to, in the order of its {@link Fingerprint}. One process may have
 * filled them and another not, so a caller says which it has filled, and a worker fills the same to compare their values.
 *
 * @param keyed the {@link KeyedCaches} that the field leads to
 */
record Memos(List<Object> all, List<Object> keyed) {
    /** The field that holds the value, and the method that fills it. */
    private static final Map<String, List<String>> KINDS = Map.of(
            "com.google.common.base.Suppliers$MemoizingSupplier", List.of("value", "get"),
            "com.google.common.base.Suppliers$NonSerializableMemoizingSupplier", List.of("value", "get"),
            "io.vavr.Lazy", List.of("value", "get"),
            "kotlin.SafePublicationLazyImpl", List.of("_value", "getValue"),
            "kotlin.SynchronizedLazyImpl", List.of("_value", "getValue"),
            "org.apache.commons.lang3.concurrent.LazyInitializer", List.of("object", "get"));

    private record Kind(Field value, Method filler) {}

    private static final ClassValue<Optional<Kind>> KIND = new ClassValue<>() {
        @Override
        protected Optional<Kind> computeValue(Class<?> type) {
            List<String> names = KINDS.get(type.getName());
            if (names == null) {
                return type.getSuperclass() == null ? Optional.empty() : get(type.getSuperclass());
            }
            try {
                return Optional.of(new Kind(type.getDeclaredField(names.getFirst()), type.getMethod(names.getLast())));
            } catch (ReflectiveOperationException e) {
                throw new Contents.Unreadable(type, e);
            }
        }
    };

    static boolean isOne(Object object) {
        return KIND.get(object.getClass()).isPresent() || LoadedEntries.isCache(object);
    }

    /** These count as suppliers that are never filled. Their entries are left to {@link LoadedEntries}. */
    List<Object> caches() {
        return all.stream().filter(LoadedEntries::isCache).toList();
    }

    BitSet filled() {
        BitSet filled = new BitSet();
        IntStream.range(0, all.size()).filter(i -> isFilled(all.get(i))).forEach(filled::set);
        return filled;
    }

    /** An empty one holds null or a marker. */
    static boolean isFilled(Object memo) {
        if (LoadedEntries.isCache(memo)) {
            return false;
        }
        try {
            Object held = (Object) Inspection.getter(kindOf(memo).value).invokeExact(memo);
            return held != null
                    && held.getClass() != Object.class
                    && !held.getClass().getName().equals("kotlin.UNINITIALIZED_VALUE");
        } catch (Throwable e) {
            throw new Contents.Unreadable(memo.getClass(), e);
        }
    }

    /** It fills those of them that are empty. */
    @Nullable
    Object[] values(BitSet which) {
        return which.stream().mapToObj(i -> valueOf(all.get(i))).toArray();
    }

    private static @Nullable Object valueOf(Object memo) {
        try {
            Method filler = kindOf(memo).filler;
            var _ = filler.trySetAccessible();
            return filler.invoke(memo);
        } catch (ReflectiveOperationException e) {
            if (Objects.requireNonNullElse(e.getCause(), e) instanceof Error error) {
                throw error;
            }
            throw new Contents.Unreadable(memo.getClass(), e);
        }
    }

    private static Kind kindOf(Object memo) {
        return KIND.get(memo.getClass()).orElseThrow();
    }
}
