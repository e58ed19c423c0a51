package dev.knotwork.coordinator.control;

import dev.knotwork.protocol.Place;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Which calls of a run's latest maps have returned. It may forget one, so that a later call never gets its turn, but
 * never takes one for returned that has not.
 */
final class Returns {
    private static final int MOST_MAPS = 64;

    /** More than a client keeps unanswered. */
    private static final int MOST_AHEAD = 1 << 25;

    /** How many runs of neighbouring returns are logged. */
    private static final int MOST_RUNS = 16_384;

    /** The bits are moved down only when so many are spare. */
    private static final int SPARE_BITS = 8192;

    private static final class Progress {
        /** All below this have returned. */
        long next;

        long base;
        BitSet bits = new BitSet();

        void add(Place place) {
            next = Math.max(next, place.reached());
            if (next - base >= Math.max(SPARE_BITS, bits.length() / 2)) {
                compact();
            }
            if (place.index() >= next && place.index() - base < MOST_AHEAD) {
                bits.set((int) (place.index() - base));
            }
            next = base + bits.nextClearBit((int) (next - base));
        }

        void compact() {
            bits = next - base >= bits.length() ? new BitSet() : bits.get((int) (next - base), bits.length());
            base = next;
        }
    }

    /** Least recently changed first. */
    private final SequencedMap<Long, Progress> maps = new LinkedHashMap<>();

    private @Nullable Progress latest;
    private long latestMap;
    private boolean isRecorded = true;

    void add(Place place) {
        if (latest == null || latestMap != place.map()) {
            latestMap = place.map();
            latest = Objects.requireNonNullElseGet(maps.get(latestMap), Progress::new);
            maps.putLast(latestMap, latest);
            if (maps.size() > MOST_MAPS) {
                maps.pollFirstEntry();
            }
        }
        latest.add(place);
        isRecorded = false;
    }

    /** Whether the calls before this place have all returned. */
    boolean isDue(Place place) {
        Progress progress = maps.get(place.map());
        if (progress == null) {
            return place.index() <= place.reached();
        }
        long from = Math.max(progress.next, place.reached()) - progress.base;
        return place.index() - progress.base <= (from >= MOST_AHEAD ? from : progress.bits.nextClearBit((int) from));
    }

    /** What a new leader needs, if that has changed since this was last asked. It must be logged before the answers are. */
    Optional<Change.Part> record(long run) {
        if (isRecorded) {
            return Optional.empty();
        }
        isRecorded = true;
        LongStream.Builder words = LongStream.builder();
        maps.forEach((map, progress) -> {
            words.add(map).add(progress.next);
            int from = progress.bits.nextSetBit((int) (progress.next - progress.base));
            for (int runs = 0; from >= 0 && runs < MOST_RUNS / maps.size(); runs++) {
                int to = progress.bits.nextClearBit(from);
                words.add((progress.base + from - progress.next) << Integer.SIZE | (to - from));
                from = progress.bits.nextSetBit(to);
            }
            words.add(0);
        });
        long[] all = words.build().toArray();
        ByteBuffer out = ByteBuffer.allocate(all.length * Long.BYTES);
        out.asLongBuffer().put(all);
        return Optional.of(new Change.Part(run, Change.Part.Kind.RETURNS, 0, out.array()));
    }

    /** Each map has its id, its first gap, the offset and length of each run of returns after that, and a zero. */
    void restore(byte[] recorded) {
        for (ByteBuffer in = ByteBuffer.wrap(recorded); in.hasRemaining(); ) {
            Progress progress = new Progress();
            maps.put(in.getLong(), progress);
            progress.base = in.getLong();
            progress.next = progress.base;
            for (long run; (run = in.getLong()) != 0; ) {
                int from = (int) (run >>> Integer.SIZE);
                progress.bits.set(from, from + (int) run);
            }
        }
    }
}
