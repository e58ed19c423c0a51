package dev.knotwork.values.call;

import dev.knotwork.values.form.Values;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Turns one method's arguments and outcomes into bytes and back. Any thread may call it.
 *
 * <p>No encoding is longer than {@code ChunkStore.MAX_BYTES}: a larger one, like the content of a {@code Ref}, is made
 * durable as content before the method returns, so these methods can block. A value that is unsupported or too large
 * gets a {@code KnotworkException} that names the function, the parameter and the type.
 */
public interface Signature {
    static Signature of(Values values, Method method) {
        return new MethodSignature(values, method);
    }

    /** The declared types of a call's arguments. The object of an instance method comes first. */
    static List<Type> argumentTypes(Method method) {
        List<Type> types = new ArrayList<>(List.of(method.getGenericParameterTypes()));
        if (!Modifier.isStatic(method.getModifiers())) {
            types.addFirst(method.getDeclaringClass());
        }
        return types;
    }

    /** Encodes a caller's arguments. An array that holds only an {@link Arguments} stands for that. */
    Arguments pass(@Nullable Object[] arguments);

    /**
     * The same, but new {@code Ref}s may still be on their way to disk, so that those of many calls share a sync. The
     * caller must hold the call back by {@link Arguments#whenDurable}.
     */
    default Arguments passEarly(@Nullable Object[] arguments) {
        return pass(arguments);
    }

    /** For a first answer, the same for a body whose outcome is saved under the {@link Received#likeness}. */
    default Signature lasting() {
        return this;
    }

    /** Only a method's own signature has these. */
    default FirstAnswerKeys firstAnswerKeys() {
        throw new UnsupportedOperationException();
    }

    /** Decodes them for a body. */
    Received receive(byte[] arguments);

    default @Nullable Object[] decodeArguments(byte[] arguments) {
        return receive(arguments).values();
    }

    /** The arguments as short text for people. It never throws. */
    String describeArguments(byte[] arguments);

    /** The outcome of a call that returned. */
    byte[] encodeResult(@Nullable Object result);

    /**
     * The outcome of a call that threw. It never throws.
     *
     * @param call the function and its arguments as text, which is added to the exception's chain of calls
     */
    byte[] encodeThrown(Throwable thrown, String call);

    /**
     * The same for a body's exception. Where a field holds an argument's mutable object, so will its copy.
     *
     * @param inMemory see {@link Outcomes#isCircumstance(Throwable, boolean)}
     */
    default byte[] encodeThrown(Throwable thrown, String call, @Nullable Received received, boolean inMemory) {
        return encodeThrown(thrown, call);
    }

    /**
     * Returns a fresh copy of the result, or throws a fresh copy of the exception.
     *
     * @param passed the caller's arguments, which may be left out unless the outcome {@link Outcomes#needsArguments}
     */
    @Nullable
    Object decodeOutcome(byte[] outcome, @Nullable Arguments passed) throws Throwable;

    default @Nullable Object decodeOutcome(byte[] outcome) throws Throwable {
        return decodeOutcome(outcome, null);
    }

    /**
     * The same for the function's stub, which is on this thread's stack, and an outcome that is likely to be read again. A
     * caller that only reads a large result shares one copy with others.
     */
    default @Nullable Object decodeForStub(byte[] outcome, @Nullable Arguments passed) throws Throwable {
        return decodeOutcome(outcome, passed);
    }

    /** The copy that such callers share, if there is one. It must not be changed. */
    default @Nullable Object sharedCopyOf(byte[] outcome) {
        return null;
    }

    /** Whether a result of {@link #decodeOutcome} is deeply immutable, so that callers may share it. It may mark it as shared. */
    boolean isShareable(@Nullable Object result);

    /** Whether an argument has lately been encoded or decoded, and was found then to be immutable. It takes no walk. */
    default boolean isKnownImmutable(Object argument) {
        return false;
    }
}
