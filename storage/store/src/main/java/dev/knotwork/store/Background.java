package dev.knotwork.store;

import java.io.IOException;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Runs one chore on a thread of its own whenever it is asked to. An idle store has no threads. */
final class Background implements AutoCloseable {
    interface Chore {
        void run() throws IOException;
    }

    private final ThreadPoolExecutor executor;
    private final Runnable task;

    Background(String name, Chore chore, Consumer<Throwable> onFailure) {
        // One waiting request covers any number more.
        executor = new ThreadPoolExecutor(
                1,
                1,
                10,
                TimeUnit.SECONDS,
                new ArrayBlockingQueue<>(1),
                Thread.ofPlatform().name(name).daemon().factory(),
                new ThreadPoolExecutor.DiscardPolicy());
        executor.allowCoreThreadTimeOut(true);
        task = () -> {
            try {
                chore.run();
            } catch (IOException | RuntimeException | Error e) {
                onFailure.accept(e);
            }
        };
    }

    void request() {
        executor.execute(task);
    }

    @Override
    public void close() {
        executor.close();
    }
}
