package dev.knotwork.code.settings;

import java.util.Locale;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** The methods of {@link Math} whose last bits depend on the processor, since the JVM has its own code for them. */
public enum MathFunction {
    SIN(Math::sin, StrictMath::sin),
    COS(Math::cos, StrictMath::cos),
    TAN(Math::tan, StrictMath::tan),
    EXP(Math::exp, StrictMath::exp),
    LOG(Math::log, StrictMath::log),
    LOG10(Math::log10, StrictMath::log10),
    POW(x -> Math.pow(x, 3.7 - x), x -> StrictMath.pow(x, 3.7 - x)),
    TANH(Math::tanh, StrictMath::tanh),
    CBRT(Math::cbrt, StrictMath::cbrt);

    /** The fingerprint of a method that gives what {@link StrictMath} gives, which any worker can match. */
    public static final String STRICT = "strict";

    /** Two implementations differ on at least a few in a hundred arguments. */
    private static final int SAMPLES = 1000;

    private static final double STEP = 0.004_937;

    @SuppressWarnings("ImmutableEnumChecker") // Both are pure functions.
    private final DoubleUnaryOperator here;

    @SuppressWarnings("ImmutableEnumChecker")
    private final DoubleUnaryOperator strict;

    MathFunction(DoubleUnaryOperator here, DoubleUnaryOperator strict) {
        this.here = here;
        this.strict = strict;
    }

    public static @Nullable MathFunction named(String method) {
        for (MathFunction function : values()) {
            if (function.name().equalsIgnoreCase(method)) {
                return function;
            }
        }
        return null;
    }

    /** Its name in an {@link Environment}. */
    public String entry() {
        return Environment.MATH + name().toLowerCase(Locale.ROOT);
    }

    /** Tells this JVM's implementation from others. */
    public String fingerprint() {
        long hash = 0;
        boolean isStrict = true;
        for (int i = 1; i <= SAMPLES; i++) {
            long bits = Double.doubleToLongBits(here.applyAsDouble(i * STEP));
            isStrict = isStrict && bits == Double.doubleToLongBits(strict.applyAsDouble(i * STEP));
            hash = hash * 1_000_003 + bits;
        }
        return isStrict ? STRICT : Long.toHexString(hash);
    }
}
