package dev.knotwork.cli.text;

import dev.knotwork.protocol.Profile;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.protocol.Status;
import dev.knotwork.protocol.TimedCall;
import dev.knotwork.values.UserText;
import java.io.PrintWriter;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A run's {@link Profile}, in full or in a few lines. */
public final class ProfileText {
    /** A shorter run is not slow. */
    private static final double LEAST_SECONDS = 1;

    private static final int BRIEF_PERIODS = 8;
    private static final int BAR = 40;

    /** A call stands out if it takes so many times the usual, and so long. */
    private static final double STANDS_OUT = 10;

    private static final double STANDS_OUT_NANOS = 50e6;

    private final RunSummary summary;
    private final Profile profile;
    private final PrintWriter out;

    private ProfileText(RunSummary summary, PrintWriter out) {
        this.summary = summary;
        this.profile = summary.profile();
        this.out = out;
    }

    /** For the end of a run. */
    public static void printBriefly(RunSummary summary, PrintWriter out) {
        if (summary.run().seconds() >= LEAST_SECONDS
                && !summary.profile().path().isEmpty()) {
            new ProfileText(summary, out).brief();
            out.flush();
        }
    }

    public static void print(RunSummary summary, PrintWriter out) {
        Status.Run run = summary.run();
        out.println(UserText.printable("Run " + run.id() + " of " + run.user() + ", " + run.name() + ", has taken "
                + Units.time(run.seconds()) + "."));
        if (summary.profile().busyNanos().isEmpty()) {
            out.println("No worker has told of it. Its calls have yet to begin, or it ended too long ago.");
        } else {
            ProfileText text = new ProfileText(summary, out);
            text.slots();
            text.path();
            text.slowest();
        }
        out.flush();
    }

    private void brief() {
        int width = Math.ceilDiv(periods(), BRIEF_PERIODS);
        out.println(useOfSlots() + " Over time: "
                + IntStream.iterate(0, i -> i < periods(), i -> i + width)
                        .mapToObj(i -> Math.round(100 * share(i, i + width)) + "%")
                        .collect(Collectors.joining(" ")));
        out.println("Critical path: "
                + profile.path().stream()
                        .map(call -> UserText.printable(nameOf(call)) + " " + time(call.nanos()))
                        .collect(Collectors.joining(" > ")));
        List<TimedCall> odd = profile.slowest().stream().filter(this::standsOut).toList();
        Stream.concat(odd.stream(), profile.slowest().stream())
                .limit(1)
                .forEach(call -> out.println(UserText.printable(
                        "Slowest: " + call.function() + withArguments(call) + " took " + time(call.ownNanos())
                                + (call.isFirst()
                                        ? ", as the first on its worker."
                                        : timesUsual(call) >= 2 ? ", " + times(call) + " times the usual." : "."))));
    }

    private boolean standsOut(TimedCall call) {
        return !call.isFirst() && call.ownNanos() >= STANDS_OUT_NANOS && timesUsual(call) >= STANDS_OUT;
    }

    private String useOfSlots() {
        return "Slots: " + Math.round(100 * share(0, periods())) + "% of " + Units.count(profile.slots())
                + " were used.";
    }

    private void slots() {
        out.println();
        out.println(useOfSlots());
        Table table = new Table(">FROM", ">USED", "");
        for (int i = 0; i < periods(); i++) {
            double share = share(i, i + 1);
            table.add(i == 0 ? "0 s" : time(i * profile.periodNanos()), Math.round(100 * share) + "%", "#".repeat((int)
                            Math.round(BAR * share)));
        }
        table.print(out);
    }

    private int periods() {
        return Math.max(
                profile.busyNanos().size(), (int) Math.min(32, summary.run().seconds() * 1e9 / profile.periodNanos()));
    }

    /** The part of all slots that the run had in some periods. The last ends with the run. */
    private double share(int from, int until) {
        long busy = profile.busyNanos().stream()
                .limit(until)
                .skip(from)
                .mapToLong(Long::longValue)
                .sum();
        double nanos =
                Math.min((double) until * profile.periodNanos(), summary.run().seconds() * 1e9)
                        - (double) from * profile.periodNanos();
        return nanos <= 0 ? 0 : Math.min(1, busy / nanos / Math.max(1, profile.slots()));
    }

    private void path() {
        if (profile.path().isEmpty()) {
            return;
        }
        out.println();
        out.println("Critical path: the longest call, and what each waited longest for.");
        Table table = new Table(">TIME", ">OWN", ">WAITS", "CALL");
        for (TimedCall call : profile.path()) {
            table.add(
                    time(call.nanos()),
                    time(call.ownNanos()),
                    Units.count(call.waits().count()),
                    nameOf(call) + withArguments(call));
        }
        TimedCall.Waits last = profile.path().getLast().waits();
        if (!last.function().isEmpty()) {
            table.add(
                    time(last.longestNanos()),
                    "",
                    "",
                    last.function() + ", in a call that was short, queued or another run's");
        }
        table.print(out);
    }

    private void slowest() {
        if (profile.slowest().isEmpty()) {
            return;
        }
        out.println();
        out.println("Slowest calls, by their own time. The first on a worker may have loaded classes.");
        Table table = new Table(">OWN", ">TIMES USUAL", "CALL");
        List<String> oddestFirst = profile.slowest().stream()
                .sorted(Comparator.comparing((TimedCall call) -> !standsOut(call)))
                .map(TimedCall::function)
                .distinct()
                .toList();
        for (String function : oddestFirst) {
            profile.slowest().stream()
                    .filter(call -> call.function().equals(function))
                    .sorted(Comparator.comparing(TimedCall::isFirst))
                    .forEach(call -> table.add(
                            time(call.ownNanos()),
                            call.isFirst() ? "first" : times(call),
                            call.function() + withArguments(call)));
        }
        table.print(out);
    }

    /** The usual is the mean of its function's calls that are not listed. It is 0 if there are none. */
    private double timesUsual(TimedCall call) {
        List<TimedCall> listed = profile.slowest().stream()
                .filter(each -> each.function().equals(call.function()))
                .toList();
        long listedNanos = listed.stream().mapToLong(TimedCall::ownNanos).sum();
        return summary.functions().stream()
                .filter(all -> all.name().equals(call.function())
                        && all.executions() > listed.size()
                        && all.cpuNanos() > listedNanos)
                .mapToDouble(all ->
                        (double) call.ownNanos() * (all.executions() - listed.size()) / (all.cpuNanos() - listedNanos))
                .sum();
    }

    private String times(TimedCall call) {
        double times = timesUsual(call);
        return times < 1 ? "" : Units.count(Math.round(times));
    }

    private static String nameOf(TimedCall call) {
        return (call.calls() > 1 ? "a chain of " + Units.count(call.calls()) + " calls of " : "") + call.function();
    }

    private static String withArguments(TimedCall call) {
        return call.arguments().isEmpty() ? "" : " with " + call.arguments();
    }

    private static String time(long nanos) {
        return Units.time(nanos / 1e9);
    }
}
