package dev.knotwork.driver;

import dev.knotwork.guard.runtime.Effects;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;

/** Holds back what a lambda prints while it runs ahead of its turn, so that a program prints as in plain Java. */
final class OrderedOutput extends OutputStream {
    private final PrintStream original;
    private volatile boolean failed;

    private OrderedOutput(PrintStream original) {
        this.original = original;
    }

    static void install() {
        System.setOut(new PrintStream(new OrderedOutput(System.out), false, System.out.charset()));
        System.setErr(new PrintStream(new OrderedOutput(System.err), false, System.err.charset()));
        Effects.printsInOrder(System.out, System.err);
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
        MainDispatcher.output(() -> MainDispatcher.unchecked(() -> {
            original.writeBytes(copy);
            failed = original.checkError(); // It flushes.
            return failed;
        }));
    }

    /** {@link PrintStream#checkError} flushes first, and so learns of a write that has failed. */
    @Override
    public void flush() throws IOException {
        if (failed) {
            throw new IOException("Cannot write to a standard stream");
        }
    }
}
