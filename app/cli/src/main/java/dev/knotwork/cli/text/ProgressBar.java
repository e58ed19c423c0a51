package dev.knotwork.cli.text;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.io.Console;
import java.io.PrintStream;
import java.util.Locale;

/** Shows how far a run has come: one line redrawn on a terminal, and a line every few seconds in a log. */
public final class ProgressBar implements AutoCloseable {
    private static final int WIDTH = 30;
    private static final long LOG_NANOS = 5_000_000_000L;

    private final PrintStream out = System.err;
    private final boolean terminal = isTerminal();

    @GuardedBy("this")
    private long printedAt = System.nanoTime();

    @GuardedBy("this")
    private String line = "";

    @GuardedBy("this")
    private boolean closed;

    @SuppressWarnings("SystemConsoleNull") // Since JDK 25 it is null again when there is no terminal.
    public static boolean isTerminal() {
        Console console = System.console();
        return console != null && console.isTerminal();
    }

    public synchronized void show(long done, long total, double perSecond) {
        if (closed) {
            return;
        }
        line = describe(done, total, perSecond);
        if (terminal) {
            out.print("\r" + line + "\033[K");
        } else if (System.nanoTime() - printedAt >= LOG_NANOS) {
            printedAt = System.nanoTime();
            out.println(line);
        }
    }

    static String describe(long done, long total, double perSecond) {
        double share = total == 0 ? 0 : Math.min(1, (double) done / total);
        int filled = (int) (share * WIDTH);
        String left = perSecond > 0 && done < total ? ", " + Units.time((total - done) / perSecond) + " left" : "";
        return String.format(
                Locale.ROOT,
                "[%s%s] %3d%%  %,d of %,d%s",
                "#".repeat(filled),
                ".".repeat(WIDTH - filled),
                (int) (share * 100),
                done,
                total,
                left);
    }

    @Override
    public synchronized void close() {
        if (!closed && !line.isEmpty()) {
            out.println(terminal ? "" : line);
        }
        closed = true;
    }
}
