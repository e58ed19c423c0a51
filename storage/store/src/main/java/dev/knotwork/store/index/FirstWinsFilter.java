package dev.knotwork.store.index;

import dev.knotwork.store.log.Frame;
import dev.knotwork.store.log.Records;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes the losing records out of a batch: those whose key is in the store, or comes earlier in the batch. It indexes
 * each winner on the way, while the search has its slot in the processor's cache. The winners must be the next thing
 * appended to the log, and no reader finds them until then.
 */
public final class FirstWinsFilter {
    /** @param winners the batch itself, unless a record lost */
    public record Sifted(Frame winners, List<Key> lost) {}

    /** Judges a record whose key may be in the store. */
    public interface Earlier {
        boolean beats(Key key, byte[] value) throws IOException;
    }

    private final Index index;
    private final Earlier earlier;

    // Scratch for one batch: where each record starts, and its hash.
    private int[] offsets = new int[0];
    private long[] hashes = new long[0];

    public FirstWinsFilter(Index index, Earlier earlier) {
        this.earlier = earlier;
        this.index = index;
    }

    /**
     * The index must have room for the whole batch.
     *
     * @param position the end of the log
     */
    public Sifted sift(Frame batch, long position) throws IOException {
        int count = batch.count();
        parse(batch.body(), count);
        boolean[] mayBeOld = index.screen(hashes, count);
        Pass pass = new Pass(batch, position + batch.bodyOffset());
        for (int from = 0; from < count; from += Index.WINDOW) {
            int to = Math.min(count, from + Index.WINDOW);
            index.prefetchRecent(hashes, from, to);
            pass.judge(from, to, mayBeOld);
        }
        return pass.outcome();
    }

    private void parse(ByteBuffer body, int count) {
        if (offsets.length <= count) {
            offsets = new int[2 * count + 1];
            hashes = new long[offsets.length];
        }
        for (int i = 0, at = 0; i < count; i++) {
            hashes[i] = Records.hash(body, at);
            at += Records.size(body, at);
            offsets[i + 1] = at;
        }
    }

    /** One batch, as far as it has been judged. */
    private final class Pass {
        private final Frame batch;
        private final long start;
        private final List<Key> lost = new ArrayList<>();

        /** The winners so far are the first {@link #kept} bytes. It is the batch's own body until a record loses. */
        private ByteBuffer winners;

        private int kept;

        /** @param start the log position that the first winner will have */
        Pass(Frame batch, long start) {
            this.batch = batch;
            this.start = start;
            winners = batch.body();
        }

        void judge(int from, int to, boolean[] mayBeOld) throws IOException {
            for (int i = from; i < to; i++) {
                if ((!mayBeOld[i] && index.addUnlessRecent(hashes[i], start + kept)) || addIfAbsent(i)) {
                    keep(i);
                } else {
                    drop(i);
                }
            }
        }

        /** For a hash that the index may know, where only the whole key can tell. */
        private boolean addIfAbsent(int record) throws IOException {
            Key key = Records.key(batch.body(), offsets[record]);
            for (long position : index.newestPositions(hashes[record])) {
                if (position >= start && key.equals(Records.key(winners, (int) (position - start)))) {
                    return false;
                }
            }
            if (earlier.beats(key, Records.value(batch.body(), offsets[record]))) {
                return false;
            }
            index.add(hashes[record], start + kept);
            return true;
        }

        private void keep(int record) {
            int size = offsets[record + 1] - offsets[record];
            if (kept != offsets[record]) {
                winners.put(kept, batch.body(), offsets[record], size);
            }
            kept += size;
        }

        private void drop(int record) {
            if (lost.isEmpty()) {
                winners = ByteBuffer.allocate(batch.body().limit()).put(0, batch.body(), 0, kept);
            }
            lost.add(Records.key(batch.body(), offsets[record]));
        }

        Sifted outcome() {
            int count = batch.count() - lost.size();
            return new Sifted(lost.isEmpty() ? batch : batch.withRecords(count, winners.limit(kept)), lost);
        }
    }
}
