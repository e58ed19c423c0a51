package dev.knotwork.host.parcel;

import dev.knotwork.values.content.ChunkStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Gatherers;

/** Copies many files in bounded memory. Small ones go side by side, and a large one has its own window of chunks. */
final class Copying {
    private static final int AT_ONCE = 32;

    interface Step<T, R> {
        R copy(T file) throws IOException;
    }

    private Copying() {}

    static <T, R> List<R> each(Collection<T> files, ToLongFunction<T> bytes, Step<T, R> step) throws IOException {
        Function<T, R> copy = file -> {
            try {
                return step.copy(file);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
        List<R> results = new ArrayList<>();
        try {
            files.stream()
                    .filter(file -> bytes.applyAsLong(file) <= ChunkStore.MAX_BYTES)
                    .gather(Gatherers.mapConcurrent(AT_ONCE, copy))
                    .forEachOrdered(results::add);
            files.stream()
                    .filter(file -> bytes.applyAsLong(file) > ChunkStore.MAX_BYTES)
                    .map(copy)
                    .forEachOrdered(results::add);
        } catch (UncheckedIOException e) {
            throw e.getCause();
        }
        return results;
    }
}
