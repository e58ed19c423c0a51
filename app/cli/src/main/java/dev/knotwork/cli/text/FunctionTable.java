package dev.knotwork.cli.text;

import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.UserText;
import java.io.PrintWriter;

/** What each function did in a run. */
public final class FunctionTable {
    /** Less than this is not worth saving. On a small, busy machine an empty body alone measures 14 us. */
    private static final long SAVING_NANOS = 30_000;

    /** With fewer executions the overhead does not matter, and the timings are mostly of cold code. */
    private static final long LEAST_EXECUTIONS_FOR_HINT = 10_000;

    private FunctionTable() {}

    public static void print(RunSummary summary, PrintWriter out) {
        if (summary.functions().isEmpty()) {
            return;
        }
        Table table = new Table("FUNCTION", ">REQUESTS", ">EXECUTIONS", ">DUPLICATES", ">CPU", ">RESULTS");
        for (RunSummary.Totals function : summary.functions()) {
            table.add(
                    function.name(),
                    Units.count(function.requests()),
                    Units.count(function.executions()),
                    Units.percent(Math.max(0, 1 - (double) function.executions() / Math.max(1, function.requests()))),
                    Units.time(function.cpuNanos() / 1e9),
                    Units.bytes(function.resultBytes()));
        }
        table.print(out);
        for (RunSummary.Totals function : summary.functions()) {
            if (isTooSmall(function)) {
                out.println("Hint: " + UserText.printable(function.name()) + " takes "
                        + Units.time(function.cpuNanos() / 1e9 / function.executions())
                        + " a call by itself and is seldom shared, so it is too small to be worth saving."
                        + " Unless it heads a costly tree of calls, drop its @Knot or give each call more to do.");
            }
        }
        out.flush();
    }

    /** Running it at every request would have cost less than saving each result. */
    static boolean isTooSmall(RunSummary.Totals function) {
        double unsavedNanos = (double) function.cpuNanos() / function.executions() * function.requests();
        return function.executions() >= LEAST_EXECUTIONS_FOR_HINT
                && unsavedNanos < (double) SAVING_NANOS * function.executions();
    }
}
