package dev.knotwork.coordinator;

import dev.knotwork.coordinator.control.Control;
import dev.knotwork.protocol.Loop;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** This machine's member of the control group, for other threads to call. Each answer is empty unless it leads. */
record ControlMember(Control control, Loop loop) {
    /** Longer than a census may take. */
    private static final int LIMIT_SECONDS = 20;

    <T> Optional<T> read(Function<Control, Optional<T>> question) {
        return CompletableFuture.supplyAsync(() -> question.apply(control), loop)
                .join();
    }

    <T> Optional<T> await(Function<Control, Optional<CompletableFuture<T>>> request) {
        return read(request)
                .map(answer -> answer.orTimeout(LIMIT_SECONDS, TimeUnit.SECONDS).join());
    }
}
