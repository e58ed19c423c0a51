package dev.knotwork.driver;

import dev.knotwork.client.CallRecorder;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.values.Key;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Records the calls of {@code main} in plain Java's order. Those of a lambda that runs ahead wait as its output does, and
 * are dropped with that if it must run again. When too many wait, the rest are recorded as they come.
 */
final class TakenCalls {
    private static final long MOST_WAITING_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final long OWN_BYTES = 128;

    private final CallRecorder recorder;
    private final AtomicLong waitingBytes = new AtomicLong();

    TakenCalls(CallRecorder recorder) {
        this.recorder = recorder;
    }

    void add(TopLevelCall call, byte[] outcome) {
        Key bundle = call.bundle();
        String routine = call.routine();
        byte[] arguments = call.abridged();
        long bytes = OWN_BYTES + arguments.length + outcome.length;
        Runnable record = () -> MainDispatcher.unchecked(() -> {
            recorder.add(bundle, routine, arguments, outcome);
            return waitingBytes.addAndGet(-bytes);
        });
        if (waitingBytes.addAndGet(bytes) > MOST_WAITING_BYTES) {
            record.run();
        } else {
            MainDispatcher.output(record);
        }
    }
}
