package dev.knotwork.driver;

import dev.knotwork.client.CallRecorder;
import dev.knotwork.client.TopLevelCall;
import dev.knotwork.code.load.Program;
import dev.knotwork.values.Key;
import java.lang.ref.Cleaner;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Records the calls of {@code main} in plain Java's order. Those of a lambda that runs ahead wait as its output does, and
 * are dropped with that if it must run again. When too many wait, the rest are only counted.
 */
final class TakenCalls {
    private static final long MOST_WAITING_BYTES = Runtime.getRuntime().maxMemory() / 32;
    private static final long OWN_BYTES = 128;

    /** Nothing tells of output that is dropped, so its room comes back when it is collected. */
    private static final Cleaner DROPPED = Cleaner.create();

    private final CallRecorder recorder;
    private final Runnable skip;
    private final AtomicLong waitingBytes = new AtomicLong();

    TakenCalls(CallRecorder recorder) {
        this.recorder = recorder;
        skip = recorder::skip;
    }

    void add(TopLevelCall call, byte[] outcome) {
        if (Program.isDrafting(call.routine())) {
            return; // The program's one call is recorded when the draft is adopted.
        }
        Key bundle = call.bundle();
        String routine = call.routine();
        byte[] arguments = call.abridged();
        Taken taken = new Taken(() -> recorder.add(bundle, routine, arguments, outcome));
        MainDispatcher.output(taken);
        taken.takeRoom(OWN_BYTES + arguments.length + outcome.length);
    }

    private final class Taken implements Runnable {
        private Runnable record;
        private Cleaner.@Nullable Cleanable room;
        private boolean isRecorded;

        Taken(Runnable record) {
            this.record = record;
        }

        synchronized void takeRoom(long bytes) {
            if (isRecorded) {
                return;
            }
            AtomicLong waiting = waitingBytes;
            if (waiting.addAndGet(bytes) > MOST_WAITING_BYTES) {
                waiting.addAndGet(-bytes);
                record = skip;
            } else {
                room = MainDispatcher.unchecked(() -> DROPPED.register(this, () -> waiting.addAndGet(-bytes)));
            }
        }

        @Override
        public synchronized void run() {
            isRecorded = MainDispatcher.unchecked(() -> {
                record.run();
                if (room != null) {
                    room.clean();
                }
                return true;
            });
        }
    }
}
