package dev.knotwork.backup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.stream.Gatherers;

/** Does a few jobs at a time, which hides the round trips to a coordinator or a store. */
final class Together {
    private static final int JOBS = 6;

    interface Work<T, R> {
        R run(T item) throws IOException;
    }

    private Together() {}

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
