package dev.knotwork.worker.call;

import dev.knotwork.code.load.Program;
import dev.knotwork.guard.runtime.GuardedLoader;
import dev.knotwork.guard.runtime.ProgramThreads;
import dev.knotwork.guard.runtime.StaticBytes;
import dev.knotwork.protocol.FullCollections;
import dev.knotwork.worker.restart.Restart;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Weighs idle programs and sees unloaded ones out of memory, on a thread of its own.
 *
 * <p>Ending a program's threads frees it nearly always. But a thread can catch every error, or wait in native code, and
 * the JDK has registries that keep what they are given. When too much is kept like that, the worker replaces itself.
 */
final class Unloader {
    private static final Logger LOG = LoggerFactory.getLogger(Unloader.class);

    /** A program's threads are told to end this often, this many times. */
    private static final long RETRY_MILLIS = 100;

    private static final int TRIES = 20;

    /** What a program counts for at the least, since a thread that is left has a stack. */
    private static final long LEAST_BYTES = 1 << 20;

    /** @param heapBytes zero unless a thread is known to keep it, since the JDK's soft caches give way by themselves */
    private record Remains(WeakReference<ClassLoader> loader, long classBytes, long heapBytes) {}

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("unloader").daemon().factory());
    private final List<Remains> remains = new ArrayList<>();

    Unloader() {
        // The JDK's thread for delays keeps the context loader of whoever first needs it, which must not be a program.
        CompletableFuture.delayedExecutor(1, TimeUnit.MILLISECONDS, Runnable::run)
                .execute(() -> {});
        ProgramThreads.track();
    }

    void weigh(LoadedProgram loaded) {
        Program program = loaded.program();
        if (program != null) {
            thread.execute(() -> loaded.heapBytes = StaticBytes.of(((GuardedLoader) program.loader()).staticState()));
        }
    }

    void unload(LoadedProgram loaded) {
        Program program = loaded.program();
        if (program != null) {
            thread.execute(() -> endThreads(loaded, program.loader(), TRIES));
        }
    }

    private void endThreads(LoadedProgram loaded, ClassLoader loader, int triesLeft) {
        List<Thread> alive = ProgramThreads.end(loader);
        if (!alive.isEmpty() && triesLeft > 0) {
            var _ = thread.schedule(
                    () -> endThreads(loaded, loader, triesLeft - 1), RETRY_MILLIS, TimeUnit.MILLISECONDS);
            return;
        }
        if (!alive.isEmpty()) {
            LOG.warn(
                    "The thread {} keeps an old program in memory, and does not end",
                    alive.getFirst().getName());
        }
        remains.add(new Remains(
                new WeakReference<>(loader),
                Math.max(LEAST_BYTES, loaded.classBytes()),
                alive.isEmpty() ? 0 : Math.max(8 * LEAST_BYTES, loaded.heapBytes)));
        thread.execute(this::checkRemains);
    }

    /** Only a full collection unloads classes, so there is one before the worker concludes that they cannot go. */
    private void checkRemains() {
        if (exceed(2 * Heap.IDLE_PROGRAM_BYTES, Heap.IDLE_PROGRAM_BYTES)) {
            FullCollections.request(FullCollections.Reason.LAST_RESORT);
            if (exceed(3 * Heap.IDLE_PROGRAM_BYTES / 2, Heap.IDLE_PROGRAM_BYTES)) {
                LOG.warn("Starting again with empty memory, because {} old programs cannot be freed", remains.size());
                Restart.after(Restart.PLANNED);
            }
        }
    }

    private boolean exceed(long classBytes, long heapBytes) {
        remains.removeIf(each -> each.loader.refersTo(null));
        return remains.stream().mapToLong(Remains::classBytes).sum() > classBytes
                || remains.stream().mapToLong(Remains::heapBytes).sum() > heapBytes;
    }
}
