package dev.knotwork;

import org.jspecify.annotations.Nullable;

/** How a {@link Knotwork#contain} has ended. It is a value, so functions may pass and return it. */
public sealed interface Contained<T extends @Nullable Object> {
    boolean failed();

    /** @throws IllegalStateException with the reason, if it has failed */
    T value();

    /** The class and the message of what went wrong, or an empty text if nothing did. */
    String reason();

    record Value<T extends @Nullable Object>(T value) implements Contained<T> {
        @Override
        public boolean failed() {
            return false;
        }

        @Override
        public String reason() {
            return "";
        }
    }

    record Failure<T extends @Nullable Object>(String reason) implements Contained<T> {
        @Override
        public boolean failed() {
            return true;
        }

        @Override
        public T value() {
            throw new IllegalStateException("There is no value, because of " + reason);
        }
    }
}
