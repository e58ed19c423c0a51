package dev.knotwork.driver;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.hooks.Routine;
import dev.knotwork.protocol.RunSummary;
import dev.knotwork.values.Key;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Saved answers that {@code main} has had, so that a loop which repeats a call does not wait for the cluster. */
final class RecentCalls {
    private static final long MOST_BYTES = 32 << 20;

    /**
     * @param routine with the fingerprint of the static state that the call was made in
     * @param retirements how many the session had heard of before the call was sent
     */
    record Name(Key bundle, Routine function, String routine, Bytes arguments, long retirements) {}

    /** Their checksum is the hash code. That of an array collides for short encodings, and a digest is dear for long ones. */
    static final class Bytes {
        private final byte[] bytes;
        private final int checksum;

        Bytes(byte[] bytes) {
            this.bytes = bytes;
            CRC32C crc = new CRC32C();
            crc.update(bytes);
            checksum = (int) crc.getValue();
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Bytes same && checksum == same.checksum && Arrays.equals(bytes, same.bytes);
        }

        @Override
        public int hashCode() {
            return checksum;
        }
    }

    private final LongSupplier retirements;
    private final AtomicLong lastRetirements = new AtomicLong();
    private final Cache<Name, TopLevelCall> saved = Caffeine.newBuilder()
            .maximumWeight(MOST_BYTES)
            .weigher((Name _, TopLevelCall call) -> call.heldBytes())
            .executor(Runnable::run)
            .build();
    private final Map<String, LongAdder> hits = new ConcurrentHashMap<>();

    RecentCalls(LongSupplier retirements) {
        this.retirements = retirements;
    }

    /** Names a call that is about to be sent. No answer from before the latest forgetting has that name. */
    Name nameOf(Routine function, TopLevelCall call) {
        long count = retirements.getAsLong();
        if (lastRetirements.get() != count && lastRetirements.getAndSet(count) != count) {
            saved.invalidateAll();
        }
        return new Name(call.bundle(), function, call.routine(), new Bytes(call.arguments()), count);
    }

    /** An answered call of this name, if there is any. */
    @Nullable
    TopLevelCall find(Name name) {
        TopLevelCall same = peek(name);
        if (same != null) {
            hits.computeIfAbsent(name.function.label(), _ -> new LongAdder()).increment();
        }
        return same;
    }

    /** The same, without counting a request. */
    @Nullable
    TopLevelCall peek(Name name) {
        return saved.getIfPresent(name);
    }

    void keep(Name name, TopLevelCall call) {
        if (call.isSaved()) {
            saved.put(name, call);
        }
    }

    /** Adds the requests that the cluster never saw. */
    RunSummary addTo(RunSummary summary) {
        return new RunSummary(
                summary.run(),
                summary.functions().stream().map(this::addTo).toList(),
                summary.workers(),
                summary.failure(),
                summary.profile());
    }

    private RunSummary.Totals addTo(RunSummary.Totals function) {
        long requests = function.requests()
                + hits.getOrDefault(function.name(), new LongAdder()).sum();
        return new RunSummary.Totals(
                function.name(), requests, function.executions(), function.cpuNanos(), function.resultBytes());
    }
}
