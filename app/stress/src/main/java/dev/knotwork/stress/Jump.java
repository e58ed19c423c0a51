package dev.knotwork.stress;

import java.util.function.LongUnaryOperator;

/**
 * Any number of rounds of {@link Valuation#burn} in eight look-ups. A round is linear over bits, so what many rounds
 * make of a state is the XOR of what they make of each of its bytes.
 */
final class Jump {
    private final long[] images = new long[Long.BYTES * 256];

    private Jump(LongUnaryOperator linear) {
        for (int i = 0; i < images.length; i++) {
            images[i] = linear.applyAsLong((long) (i & 255) << (8 * (i >> 8)));
        }
    }

    static Jump of(long rounds) {
        if (rounds == 0) {
            return new Jump(state -> state);
        }
        Jump half = of(rounds / 2);
        return new Jump(state -> Valuation.burn(half.from(half.from(state)), rounds % 2));
    }

    long from(long state) {
        long result = 0;
        for (int place = 0; place < Long.BYTES; place++) {
            result ^= images[256 * place + (int) ((state >>> (8 * place)) & 255)];
        }
        return result;
    }
}
