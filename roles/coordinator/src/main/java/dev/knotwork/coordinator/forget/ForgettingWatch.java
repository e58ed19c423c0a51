package dev.knotwork.coordinator.forget;

import dev.knotwork.store.forget.Marks;
import dev.knotwork.store.forget.ShardOrder.State;
import java.util.List;

/** Tells a forgetting that goes on from one that has been abandoned, by looking at the shards now and then. */
final class ForgettingWatch {
    private record Progress(Marks marks, long retiredBytes) {}

    private List<Progress> seen = List.of();

    /** Whether one is unfinished, and has moved since the last look. One that waits for a census keeps taking tickets. */
    boolean isUnderWay(List<State> shards) {
        List<Progress> earlier = seen;
        seen = shards.stream()
                .map(shard -> new Progress(shard.marks(), shard.retiredBytes()))
                .toList();
        return !seen.equals(earlier) && seen.stream().anyMatch(shard -> shard.retiredBytes() > 0);
    }
}
