package dev.knotwork;

import org.jspecify.annotations.Nullable;

/**
 * Lets a type be an argument or a result, by mapping it to a type that already can.
 *
 * <p>Name the codec on the type with {@link UseCodec}. For a type that you cannot edit, list the codec in {@code
 * META-INF/services/dev.knotwork.Codec}. It needs a constructor without parameters, and any thread may call it. The
 * codec of an interface or an abstract class serves all its subtypes.
 *
 * @param <T> the type to support
 * @param <U> the supported type that stands for it
 */
public interface Codec<T, U extends @Nullable Object> {
    /** Must keep everything that a function can observe: values with the same encoding share their results. */
    U encode(T value);

    T decode(U encoded);
}
