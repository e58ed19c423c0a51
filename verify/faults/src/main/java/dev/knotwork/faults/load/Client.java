package dev.knotwork.faults.load;

import static dev.knotwork.faults.record.Event.Type.ABANDONED;
import static dev.knotwork.faults.record.Event.Type.ACCEPTED;
import static dev.knotwork.faults.record.Event.Type.CANCELLED;
import static dev.knotwork.faults.record.Event.Type.ERRED;
import static dev.knotwork.faults.record.Event.Type.FAILED;
import static dev.knotwork.faults.record.Event.Type.RECEIVED;
import static dev.knotwork.faults.record.Event.Type.REFUSED;
import static dev.knotwork.faults.record.Event.Type.SENT;
import static dev.knotwork.faults.record.Event.Type.TOLD;
import static java.util.Objects.requireNonNullElse;

import dev.knotwork.BusyException;
import dev.knotwork.Cluster;
import dev.knotwork.KnotworkException;
import dev.knotwork.Ref;
import dev.knotwork.faults.record.Event;
import dev.knotwork.faults.record.Recorder;
import dev.knotwork.faults.workload.Call;
import dev.knotwork.faults.workload.Functions;
import dev.knotwork.faults.workload.Loops;
import dev.knotwork.faults.workload.Multitudes;
import dev.knotwork.faults.workload.World;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;

/** One connection to the cluster, which records all that goes through it. */
final class Client implements AutoCloseable {
    private final AtomicInteger streams = new AtomicInteger();
    private final Cluster cluster;
    private final World world;
    private final Recorder recorder;
    private final AtomicLong requests = new AtomicLong();

    Client(Target target, World world, Recorder recorder) {
        this.cluster = target.connect(line -> recorder.note(TOLD, line));
        this.world = world;
        this.recorder = recorder;
    }

    /** A connection's first call ships the class path, which on a busy machine can outlast a fault. */
    void shipCode() {
        cluster.call(() -> 0);
    }

    /** Returns once the call has been accepted, or else with nothing. */
    Optional<Request> send(Call call) {
        Request request = new Request(call);
        request.record(SENT, "");
        try {
            request.answer = submit(world, call);
            request.record(ACCEPTED, "");
            return Optional.of(request);
        } catch (KnotworkException e) {
            request.recordError(e);
            return Optional.empty();
        }
    }

    /** Tries until the call is accepted. */
    Request insist(Call call) throws InterruptedException {
        Optional<Request> request = send(call);
        while (request.isEmpty()) {
            Thread.sleep(200);
            request = send(call);
        }
        return request.get();
    }

    /** A stream does not say when a call is accepted. But once one is answered, no outage may end it. */
    void stream(List<Call> calls) {
        Deque<Request> open = new ArrayDeque<>(calls.stream().map(Request::new).toList());
        open.forEach(request -> request.record(SENT, ""));
        World in = world;
        BiConsumer<Object, String> record = (_, outcome) -> {
            if (open.size() == calls.size()) {
                open.forEach(request -> request.record(ACCEPTED, ""));
            }
            open.remove().record(RECEIVED, outcome);
        };
        try {
            if (streams.incrementAndGet() % 2 == 0) {
                cluster.map(calls, call -> Functions.outcome(in, call), record);
            } else {
                cluster.mapRange(0, calls.size(), index -> Functions.outcome(in, calls.get(index)), record);
            }
        } catch (KnotworkException e) {
            open.forEach(request -> request.recordError(e));
        }
    }

    /** The whole range is one request, which counts as accepted from its first answer. */
    void range(long id) {
        Request request = new Request(new Call(Call.Kind.RANGE, id));
        request.record(SENT, "");
        long seed = world.salt() + id;
        List<Long> items = new ArrayList<>();
        try {
            cluster.mapRange(0, Loops.RANGE, index -> Loops.item(seed, index), (_, item) -> {
                if (items.isEmpty()) {
                    request.record(ACCEPTED, "");
                }
                items.add(item);
            });
            request.record(RECEIVED, Functions.describe(items));
        } catch (KnotworkException e) {
            request.recordError(e);
        }
    }

    private CompletableFuture<Object> submit(World in, Call call) {
        if (call.kind() == Call.Kind.INPUT) {
            Ref<long[]> input = Functions.input(in, call);
            return cluster.submit(() -> Functions.checksum(input));
        }
        if (call.callers() > 0) {
            return cluster.submit(() -> Multitudes.crowd(in, call));
        }
        return cluster.submit(() -> Functions.call(in, call));
    }

    String runId() {
        return cluster.runId();
    }

    @Override
    public void close() {
        cluster.disconnect();
    }

    final class Request {
        private final String name = cluster.runId() + "#" + requests.incrementAndGet();
        private final long since = System.currentTimeMillis();
        private final Call call;
        private CompletableFuture<Object> answer = new CompletableFuture<>();

        private Request(Call call) {
            this.call = call;
        }

        /** Waits for the answer, and records it. If the wait is interrupted, the record shows that none came. */
        void await() throws InterruptedException {
            Object outcome;
            try {
                outcome = answer.get();
            } catch (ExecutionException e) {
                outcome = requireNonNullElse(e.getCause(), e);
            }
            if (outcome instanceof Throwable error && call.isMeantToEndIn(error)) {
                record(ERRED, error.toString());
            } else if (outcome instanceof KnotworkException error) {
                recordError(error);
            } else if (outcome instanceof Multitudes.Answers(List<Multitudes.Seen> seen)) {
                seen.forEach(it -> recorder.add(RECEIVED, it.since(), "", call.name(), it.value()));
                record(RECEIVED, seen.getFirst().value());
            } else {
                record(RECEIVED, describe(outcome));
            }
        }

        void abandon() {
            record(ABANDONED, "");
        }

        /** Cancels the whole run. */
        void cancel() {
            record(CANCELLED, "");
            cluster.cancel();
        }

        /** Reading a {@code Ref} is a request of its own, which an outage may turn down. */
        private String describe(Object outcome) throws InterruptedException {
            while (true) {
                try {
                    return Functions.describe(outcome);
                } catch (KnotworkException e) {
                    recorder.note(TOLD, e.toString());
                    Thread.sleep(1000);
                }
            }
        }

        private void recordError(KnotworkException error) {
            record(error instanceof BusyException ? REFUSED : FAILED, error.toString());
        }

        private void record(Event.Type type, String text) {
            recorder.add(type, since, name, call.name(), text);
        }
    }
}
