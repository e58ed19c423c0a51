package dev.knotwork.driver;

import dev.knotwork.code.hooks.Routine;
import org.jspecify.annotations.Nullable;

/** A call whose body can run in this process, while the cluster answers the calls that the body makes. */
public record LocalCall(Routine function, byte[] encoded) {
    public static LocalCall of(Routine function, @Nullable Object[] arguments) {
        return new LocalCall(function, function.signature().pass(arguments).bytes());
    }

    /** A fresh copy, as a worker would get. */
    public @Nullable Object[] arguments() {
        return function.signature().decodeArguments(encoded);
    }

    public @Nullable Object runHere() throws Throwable {
        return function.runBody(arguments());
    }

    public String inShort() {
        return function.label() + " with " + function.signature().describeArguments(encoded);
    }
}
