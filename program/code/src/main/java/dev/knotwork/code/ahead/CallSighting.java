package dev.knotwork.code.ahead;

import dev.knotwork.code.hooks.Routine;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A call as a pass met it, with the very objects that it passes. That finds it again without encoding them. */
record CallSighting(Routine function, List<Object> arguments) {
    private record Same(@Nullable Object object) {
        @Override
        public boolean equals(Object other) {
            return other instanceof Same same && same.object == object;
        }

        @Override
        public int hashCode() {
            return System.identityHashCode(object);
        }
    }

    static CallSighting of(Routine function, @Nullable Object[] arguments) {
        return new CallSighting(
                function, Arrays.stream(arguments).map(CallSighting::comparable).toList());
    }

    private static Object comparable(@Nullable Object argument) {
        return switch (argument) {
            case Integer _, Long _, Double _, Boolean _, String _ -> Objects.requireNonNull(argument);
            case null, default -> new Same(argument);
        };
    }
}
