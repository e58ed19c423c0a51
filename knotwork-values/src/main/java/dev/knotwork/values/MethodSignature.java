package dev.knotwork.values;

import dev.knotwork.KnotworkException;
import java.lang.reflect.Method;
import java.lang.reflect.Parameter;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The {@link Signature} of one method. */
final class MethodSignature implements Signature {
    /** How many values {@link #isShareable} looks at, and how deep, before it settles for no. */
    private static final int MAX_LOOKS = 8 << 20;

    private static final int MAX_LOOK_DEPTH = 100;

    private final Values values;
    private final Method method;
    private final Slot[] parameters;
    private final Slot result;

    MethodSignature(Values values, Method method) {
        this.values = values;
        this.method = method;
        this.parameters =
                Arrays.stream(method.getGenericParameterTypes()).map(Slot::of).toArray(Slot[]::new);
        this.result = Slot.of(method.getGenericReturnType());
    }

    @Override
    public byte[] encodeArguments(@Nullable Object[] arguments) {
        if (arguments.length != parameters.length) {
            throw new KnotworkException(name() + " takes " + parameters.length + " arguments, not " + arguments.length);
        }
        try {
            return Depth.walk(() -> writeArguments(arguments));
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot pass the arguments of " + name(), e);
        }
    }

    private byte[] writeArguments(@Nullable Object[] arguments) {
        Encoder out = new Encoder(values, Envelope.VALUE);
        for (int i = 0; i < parameters.length; i++) {
            try {
                out.write(arguments[i], parameters[i]);
            } catch (RuntimeException e) {
                throw Refusal.explain("Cannot pass " + parameter(i) + " of " + name(), e);
            }
        }
        return out.finish();
    }

    @Override
    public @Nullable Object[] decodeArguments(byte[] arguments) {
        try {
            if (Envelope.kind(arguments) != Envelope.VALUE) {
                throw new Refusal("they are an outcome");
            }
            return Depth.walk(() -> readArguments(arguments));
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot read the arguments of " + name(), e);
        }
    }

    private @Nullable Object[] readArguments(byte[] encoded) {
        Decoder in = new Decoder(values, encoded);
        @Nullable Object[] arguments = new Object[parameters.length];
        for (int i = 0; i < arguments.length; i++) {
            arguments[i] = in.read(parameters[i]);
        }
        return arguments;
    }

    @Override
    public String describeArguments(byte[] arguments) {
        try {
            return Envelope.isSpilled(arguments) ? "<large arguments>" : Preview.of(decodeArguments(arguments), values);
        } catch (RuntimeException | LinkageError | StackOverflowError _) {
            return "<" + arguments.length + " bytes>";
        }
    }

    @Override
    public byte[] encodeResult(@Nullable Object returned) {
        try {
            return Depth.walk(() -> {
                Encoder out = new Encoder(values, Envelope.VALUE);
                out.write(returned, result);
                return out.finish();
            });
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot return the result of " + name(), e);
        }
    }

    @Override
    public byte[] encodeThrown(Throwable thrown, String call) {
        return Throwables.encode(values, thrown, call);
    }

    @Override
    public @Nullable Object decodeOutcome(byte[] outcome) throws Throwable {
        Throwable thrown;
        try {
            if (Envelope.kind(outcome) == Envelope.VALUE) {
                return Depth.<@Nullable Object>walk(() -> new Decoder(values, outcome).read(result));
            }
            thrown = Throwables.decode(values, outcome);
        } catch (RuntimeException e) {
            throw Refusal.explain("Cannot read the outcome of " + name(), e);
        }
        throw thrown;
    }

    @Override
    public boolean isShareable(@Nullable Object returned) {
        return result.primitive != null || look(returned, MAX_LOOKS, 0) >= 0;
    }

    /** Returns the looks that are left, or a negative number unless the value is deeply immutable. */
    private int look(@Nullable Object value, int looks, int depth) {
        if (value == null) {
            return looks;
        }
        Form form = values.forms.bind(value.getClass()).form();
        if (form.nature == Form.Nature.MUTABLE || depth > MAX_LOOK_DEPTH) {
            return -1;
        }
        int left = looks - 1;
        if (form.nature == Form.Nature.FIXED) {
            for (Object part : form.parts(value)) {
                if (left < 0) {
                    break;
                }
                left = look(part, left, depth + 1);
            }
        }
        return left;
    }

    private String name() {
        return method.getDeclaringClass().getTypeName() + "." + method.getName();
    }

    private String parameter(int index) {
        Parameter parameter = method.getParameters()[index];
        return "parameter " + (index + 1) + " (" + parameter.getType().getSimpleName()
                + (parameter.isNamePresent() ? " " + parameter.getName() : "") + ")";
    }
}
