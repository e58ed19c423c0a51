package dev.knotwork.net;

import java.util.SplittableRandom;
import java.util.zip.Deflater;

/**
 * Times a piece of work that is the same on every node. It is native code, so that its time does not depend on what the JIT
 * has compiled yet, and plain Huffman coding, for which no processor has special instructions.
 */
final class Yardstick {
    /** The best counts, since any one may lose its core. */
    private static final int TRIES = 3;

    /** A JVM with no JIT runs native code at full speed, and Java at least so many times slower. */
    private static final int HANDICAP = System.getProperty("java.vm.info", "").startsWith("interpreted") ? 10 : 1;

    /** An idle core may have lowered its clock, and raises it within this much work. */
    private static final long RUN_UP_NANOS = 30_000_000;

    private static final long BETWEEN_RUN_UPS_NANOS = 5_000_000_000L;

    private final Deflater coder = new Deflater();
    private final byte[] text = new byte[2048];
    private final byte[] code = new byte[2 * text.length];
    private long bestEver = Long.MAX_VALUE;
    private long afterRunUp = Long.MAX_VALUE;
    private long nextRunUp = System.nanoTime();

    Yardstick() {
        coder.setStrategy(Deflater.HUFFMAN_ONLY);
        SplittableRandom random = new SplittableRandom(1);
        for (int i = 0; i < text.length; i++) {
            text[i] = (byte) random.nextInt(1 + random.nextInt(64));
        }
    }

    /** How many times a second a core does the work. */
    int speed() {
        long nanos = bestOf(0);
        if (nanos / 2 > bestEver) {
            if (System.nanoTime() - nextRunUp >= 0) {
                afterRunUp = bestOf(RUN_UP_NANOS);
                nextRunUp = System.nanoTime() + BETWEEN_RUN_UPS_NANOS;
            }
            nanos = Math.min(nanos, afterRunUp);
        }
        bestEver = Math.min(bestEver, nanos);
        return (int) (1_000_000_000 / (Math.max(1, nanos) * HANDICAP));
    }

    /** @param patience for how long to go on while the core is at under half of its best speed */
    private long bestOf(long patience) {
        long start = System.nanoTime();
        long best = Long.MAX_VALUE;
        for (int i = 0; i < TRIES || (best / 2 > bestEver && System.nanoTime() - start < patience); i++) {
            best = Math.min(best, once());
        }
        return best;
    }

    private long once() {
        coder.reset();
        coder.setInput(text);
        coder.finish();
        long start = System.nanoTime();
        while (!coder.finished()) {
            coder.deflate(code);
        }
        return System.nanoTime() - start;
    }
}
