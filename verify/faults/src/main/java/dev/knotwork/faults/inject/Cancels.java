package dev.knotwork.faults.inject;

import static java.util.Objects.requireNonNull;

import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.cli.local.LocalNode;
import dev.knotwork.faults.workload.Forgiving;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;

/** Cancels runs that share calls, at random moments and while workers are killed, and checks the answers against plain Java. */
public final class Cancels {
    private static final int RUNS = 6;
    private static final int TOPICS = 3;
    private static final int LATEST_MILLIS = 2500;
    private static final int HANG_SECONDS = 120;

    private record Ask(long topic, int kind, int user) {}

    private final Nodes nodes;
    private final Random random;
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final Map<Ask, CompletableFuture<Long>> plain = new LinkedHashMap<>();
    private final Queue<String> violations = new ConcurrentLinkedQueue<>();
    private final AtomicInteger checked = new AtomicInteger();

    public Cancels(Nodes nodes, Random random) {
        this.nodes = nodes;
        this.random = random;
    }

    /** Returns what went wrong. A last run asks for every call again, those of the cancelled runs included. */
    public List<String> inject(int rounds) throws IOException, InterruptedException {
        for (int round = 0; round < rounds; round++) {
            round(round);
        }
        run("the last run", Map.copyOf(plain), 0, -1);
        threads.close();
        return List.copyOf(violations);
    }

    public int answersChecked() {
        return checked.get();
    }

    /** Half of the runs are cancelled, and the others begin a little later. Every second round loses a worker. */
    private void round(int round) throws IOException, InterruptedException {
        List<CompletableFuture<?>> runs = new ArrayList<>();
        for (int user = 0; user < RUNS; user++) {
            boolean cancelled = user % 2 == 0;
            Map<Ask, CompletableFuture<Long>> asks = new LinkedHashMap<>();
            for (int kind = 0; kind < Forgiving.KINDS; kind++) {
                // One topic is left to the cancelled runs, so that its calls are stopped.
                long topic = round * (TOPICS + 1L) + random.nextInt(cancelled ? TOPICS + 1 : TOPICS);
                Ask ask = new Ask(1000 * topic + 100L * kind, kind, user);
                asks.put(ask, CompletableFuture.supplyAsync(() -> answer(ask), threads));
            }
            plain.putAll(asks);
            String name = "run " + user + " of round " + round;
            int start = cancelled ? 0 : random.nextInt(LATEST_MILLIS);
            int cancel = cancelled ? 1 + random.nextInt(LATEST_MILLIS) : -1;
            runs.add(CompletableFuture.runAsync(() -> run(name, asks, start, cancel), threads));
        }
        if (round % 2 == 1) {
            Thread.sleep(random.nextInt(LATEST_MILLIS));
            List<LocalNode> workers = nodes.running("worker");
            nodes.end("KILL", List.of(workers.get(random.nextInt(workers.size()))));
            nodes.restart();
        }
        runs.forEach(CompletableFuture::join);
    }

    private static long answer(Ask ask) {
        return Forgiving.answer(ask.topic, ask.kind, ask.user);
    }

    /** @param cancelMillis when to cancel it, or a negative number for a run that must get all its answers */
    private void run(String name, Map<Ask, CompletableFuture<Long>> asks, int startMillis, int cancelMillis) {
        try (Cluster cluster = nodes.target().connect(_ -> {})) {
            Thread.sleep(startMillis);
            Map<Ask, CompletableFuture<Long>> answers = new LinkedHashMap<>();
            for (Ask ask : asks.keySet()) {
                long topic = ask.topic;
                int kind = ask.kind;
                int user = ask.user;
                answers.put(ask, cluster.submit(() -> Forgiving.answer(topic, kind, user)));
            }
            if (cancelMillis >= 0) {
                Thread.sleep(cancelMillis);
                cluster.cancel();
            }
            asks.forEach((ask, expected) ->
                    check(name + ", " + ask, expected.join(), requireNonNull(answers.get(ask)), cancelMillis >= 0));
            cluster.disconnect();
        } catch (InterruptedException | KnotworkException e) {
            violations.add(name + " failed: " + e);
        }
    }

    private void check(String call, long expected, CompletableFuture<Long> answer, boolean mayFail) {
        Object got = answer.copy()
                .orTimeout(HANG_SECONDS, TimeUnit.SECONDS)
                .<Object>handle((value, failure) -> failure == null ? value : failure)
                .join();
        if (!(mayFail && got instanceof Throwable)) {
            checked.incrementAndGet();
            if (!got.equals(expected)) {
                violations.add(call + ": plain Java gives " + expected + ", and the cluster " + got);
            }
        }
    }
}
