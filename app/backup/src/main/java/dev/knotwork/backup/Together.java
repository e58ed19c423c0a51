package dev.knotwork.backup;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Gatherers;

/** Does a few jobs at a time, which hides the round trips to a coordinator or a store. */
final class Together {
    private static final int JOBS = 6;

    interface Work<T, R> {
        R run(T item) throws IOException;
    }

    private Together() {}

    /** Begins all the jobs, and returns the results so far once those are enough or all have ended. One that fails gives none. */
    static <T, R> Map<T, R> until(List<T> items, Work<T, R> job, Predicate<Map<T, R>> areEnough)
            throws InterruptedIOException {
        var jobs = new ExecutorCompletionService<Map.Entry<T, R>>(Thread::startVirtualThread);
        items.forEach(item -> {
            var _ = jobs.submit(() -> Map.entry(item, job.run(item)));
        });
        Map<T, R> results = new HashMap<>();
        try {
            for (int left = items.size(); left > 0 && !areEnough.test(results); left--) {
                Future<Map.Entry<T, R>> ended = jobs.take();
                if (ended.state() == Future.State.SUCCESS) {
                    results.put(ended.resultNow().getKey(), ended.resultNow().getValue());
                }
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
        return results;
    }

    /** A failure interrupts the other jobs, and is thrown once they have ended. */
    static <T, R> List<R> map(List<T> items, Work<T, R> job) throws IOException {
        try {
            return items.stream()
                    .gather(Gatherers.mapConcurrent(JOBS, item -> {
                        try {
                            return job.run(item);
                        } catch (IOException e) {
                            throw new UncheckedIOException(e);
                        }
                    }))
                    .toList();
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
    }
}
