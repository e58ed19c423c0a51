package dev.knotwork.worker.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.knotwork.guard.runtime.Effects;
import java.io.OutputStream;
import java.io.PrintStream;
import java.util.Arrays;

/** Sends what a function prints to its run. What any other thread prints goes where it did. */
public final class Printing extends OutputStream {
    private final PrintStream original;

    private Printing(PrintStream original) {
        this.original = original;
    }

    public static void capture() {
        System.setOut(new PrintStream(new Printing(System.out), true, UTF_8));
        System.setErr(new PrintStream(new Printing(System.err), true, UTF_8));
        Effects.printsInOrder(System.out, System.err);
    }

    @Override
    public void write(int oneByte) {
        write(new byte[] {(byte) oneByte}, 0, 1);
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        UserStrand strand = UserStrand.current();
        if (strand == null) {
            original.write(bytes, offset, length);
            original.flush();
        } else if (strand.sequence != null) {
            byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
            strand.sequence.output(() -> strand.lane.record.print(copy, 0, length));
        } else {
            strand.lane.record.print(bytes, offset, length);
        }
    }
}
