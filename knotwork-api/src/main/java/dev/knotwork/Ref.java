package dev.knotwork;

import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A large read-only value. On a cluster it is passed by its digest, fetched when first read, and shared by all the
 * calls on a worker, so nobody may change the content once it is in a {@code Ref}.
 */
public final class Ref<T extends @Nullable Object> {
    // The runtime reaches the constructor and both fields by name, which keeps them out of the API.
    private final Supplier<T> content;

    /** Where the runtime has stored the content, so that it is hashed and sent once. */
    @SuppressWarnings({"unused", "UnusedVariable"})
    private volatile @Nullable Object receipt;

    private Ref(Supplier<T> content) {
        this.content = content;
    }

    /** Wraps a value of any supported type, without copying it. */
    public static <T extends @Nullable Object> Ref<T> of(T content) {
        return new Ref<>(() -> content);
    }

    /** The content, which must not be changed. */
    public T get() {
        return content.get();
    }

    /** Compares the contents, as {@link Objects#deepEquals} does. It may have to fetch them. */
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Ref<?> ref && (ref.content == content || Objects.deepEquals(get(), ref.get()));
    }

    /** A constant: the one answer that is the same on every machine and needs no fetch. */
    @Override
    public int hashCode() {
        return 0x526566;
    }

    @Override
    public String toString() {
        return "Ref";
    }
}
