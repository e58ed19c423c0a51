package dev.knotwork.cli.stress;

import dev.knotwork.Cluster;
import dev.knotwork.cli.text.ProgressBar;
import dev.knotwork.stress.Evaluation;
import dev.knotwork.stress.Model;
import dev.knotwork.stress.Request;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The timed part of {@code knotwork stress}: from the first submission to the last answer. */
final class StressRun {
    private final List<Request> requests;
    private final Model model;
    private final int scenarios;
    private final @Nullable Writer csv;
    private volatile long startedAt = System.nanoTime();
    private long endedAt;
    private long digest;
    private Duration longestStall = Duration.ZERO;

    StressRun(Model model, int scenarios, @Nullable Writer csv) {
        this.requests = Request.all(model, scenarios);
        this.model = model;
        this.scenarios = scenarios;
        this.csv = csv;
    }

    /** @param sendsItems it maps a list of requests, and not a range of indexes */
    void execute(Cluster cluster, boolean sendsItems) {
        write("scenario,portfolio,value\n");
        try (ProgressBar bar = new ProgressBar();
                var timer = Executors.newSingleThreadScheduledExecutor()) {
            Runnable draw = () -> bar.show(
                    cluster.answered(), requests.size(), cluster.answered() * 1e9 / (System.nanoTime() - startedAt));
            var _ = timer.scheduleWithFixedDelay(draw, 0, 200, TimeUnit.MILLISECONDS);
            if (sendsItems) {
                cluster.map(List.<Request>of(), Request::value); // That uploads the code.
                startedAt = System.nanoTime();
                cluster.map(requests, Request::value, this::record);
            } else {
                cluster.mapRange(0, 0, Request.byIndex(model)); // That uploads the code.
                startedAt = System.nanoTime();
                cluster.mapRange(
                        0,
                        requests.size(),
                        Request.byIndex(model),
                        (index, value) -> record(requests.get(index), value));
            }
            endedAt = System.nanoTime();
            draw.run();
        }
        longestStall = cluster.longestStall();
    }

    private void record(Request request, double value) {
        digest += Evaluation.digestOf(request.portfolio(), request.scenario(), value);
        if (csv != null) {
            write(request.scenario() + "," + request.portfolio() + "," + value + "\n");
        }
    }

    private void write(String row) {
        try {
            if (csv != null) {
                csv.write(row);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    int scenarios() {
        return scenarios;
    }

    long digest() {
        return digest;
    }

    double seconds() {
        return (endedAt - startedAt) / 1e9;
    }

    Duration longestStall() {
        return longestStall;
    }
}
