package dev.knotwork.coordinator.control;

import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** The ledger's {@link Change.Part}s. They only serve reports and save work, so the oldest runs' go when there are too many. */
final class RunParts {
    private static final long MOST_BYTES = 32 << 20;

    private record Name(Change.Part.Kind kind, long key) {}

    /** Least recently changed first. */
    private final SequencedMap<Long, Map<Name, Change.Part>> runs = new LinkedHashMap<>();

    private long bytes;

    void put(Change.Part part) {
        remove(part.run(), part.kind(), part.key());
        Map<Name, Change.Part> own = runs.computeIfAbsent(part.run(), _ -> new LinkedHashMap<>());
        own.put(new Name(part.kind(), part.key()), part);
        runs.putLast(part.run(), own);
        bytes += part.size();
        while (bytes > MOST_BYTES) {
            removeAll(runs.firstEntry().getKey());
        }
    }

    void remove(long run, Change.Part.Kind kind, long key) {
        Map<Name, Change.Part> own = runs.get(run);
        Change.Part old = own == null ? null : own.remove(new Name(kind, key));
        bytes -= old == null ? 0 : old.size();
    }

    void removeAll(long run) {
        bytes -= of(run).stream().mapToLong(Change::size).sum();
        runs.remove(run);
    }

    Collection<Change.Part> of(long run) {
        Map<Name, Change.Part> own = runs.get(run);
        return own == null ? List.of() : own.values();
    }
}
