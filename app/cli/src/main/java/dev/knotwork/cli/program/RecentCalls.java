package dev.knotwork.cli.program;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.client.Call;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.Key;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Saved answers that {@code main} has had, so that a loop which repeats a call does not wait for the cluster. */
final class RecentCalls {
    private static final long MOST_BYTES = 32 << 20;

    /** @param routine with the fingerprint of the static state that the call was made in */
    record Name(Key bundle, Routine function, String routine, ByteBuffer arguments) {
        static Name of(Routine function, Call call) {
            return new Name(call.bundle(), function, call.routine(), ByteBuffer.wrap(call.arguments()));
        }
    }

    private final Cache<Name, Call> saved = Caffeine.newBuilder()
            .maximumWeight(MOST_BYTES)
            .weigher((Name _, Call call) -> call.heldBytes())
            .executor(Runnable::run)
            .build();
    private final Map<String, LongAdder> hits = new ConcurrentHashMap<>();

    /** An answered call that is identical to this one, if there is any. */
    @Nullable
    Call find(Routine function, Call call) {
        Call same = peek(function, call);
        if (same != null) {
            hits.computeIfAbsent(function.label(), _ -> new LongAdder()).increment();
        }
        return same;
    }

    /** The same, without counting a request. */
    @Nullable
    Call peek(Routine function, Call call) {
        return saved.getIfPresent(Name.of(function, call));
    }

    void keep(Routine function, Call call) {
        if (call.isSaved()) {
            saved.put(Name.of(function, call), call);
        }
    }

    /** Adds the requests that the cluster never saw. */
    RunSummary addTo(RunSummary summary) {
        return new RunSummary(
                summary.run(), summary.functions().stream().map(this::addTo).toList(), summary.workers());
    }

    private RunSummary.Totals addTo(RunSummary.Totals function) {
        long requests = function.requests()
                + hits.getOrDefault(function.name(), new LongAdder()).sum();
        return new RunSummary.Totals(
                function.name(), requests, function.executions(), function.cpuNanos(), function.resultBytes());
    }
}
