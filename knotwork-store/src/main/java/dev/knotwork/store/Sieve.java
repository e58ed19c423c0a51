package dev.knotwork.store;

import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Takes the losing records out of a batch: those whose key is in the store, or comes earlier in the batch. */
final class Sieve {
    /** @param winners the batch itself, unless a record lost */
    record Sifted(Frame winners, List<Key> lost) {}

    private final Index index;

    // Scratch for one batch: where each record starts, its hash, and a hash set of record numbers plus one.
    private int[] offsets = new int[0];
    private long[] hashes = new long[0];
    private int[] seen = new int[0];

    Sieve(Index index) {
        this.index = index;
    }

    /** @param since records before this log position do not count */
    Sifted sift(Frame batch, long since) throws IOException {
        ByteBuffer body = batch.body();
        int count = batch.count();
        int mask = 8 * Integer.highestOneBit(count + 1) - 1;
        if (offsets.length <= count || seen.length <= mask) {
            offsets = new int[mask / 4 + 1];
            hashes = new long[offsets.length];
            seen = new int[mask + 1];
        }
        Arrays.fill(seen, 0, mask + 1, 0);
        for (int i = 0; i < count; i++) {
            hashes[i] = Records.hash(body, offsets[i]);
            offsets[i + 1] = offsets[i] + Records.size(body, offsets[i]);
        }

        List<Key> lost = new ArrayList<>();
        BitSet losers = new BitSet(0);
        for (int from = 0; from < count; from += Index.PREFETCH_WINDOW) {
            int to = Math.min(count, from + Index.PREFETCH_WINDOW);
            index.prefetch(hashes, from, to);
            for (int i = from; i < to; i++) {
                if (cameEarlier(body, i, mask) || index.find(Records.key(body, offsets[i]), since) != null) {
                    losers.set(i);
                    lost.add(Records.key(body, offsets[i]));
                }
            }
        }
        return new Sifted(lost.isEmpty() ? batch : without(batch, losers), lost);
    }

    private boolean cameEarlier(ByteBuffer body, int record, int mask) {
        int slot = (int) Hashes.scale(hashes[record], mask + 1L);
        for (; seen[slot] != 0; slot = (slot + 1) & mask) {
            int other = seen[slot] - 1;
            if (hashes[other] == hashes[record]
                    && Records.key(body, offsets[other]).equals(Records.key(body, offsets[record]))) {
                return true;
            }
        }
        seen[slot] = record + 1;
        return false;
    }

    private Frame without(Frame batch, BitSet losers) {
        ByteBuffer body = ByteBuffer.allocate(batch.body().limit());
        for (int i = losers.nextClearBit(0); i < batch.count(); i = losers.nextClearBit(i + 1)) {
            body.put(batch.body().slice(offsets[i], offsets[i + 1] - offsets[i]));
        }
        return Frame.of(batch.kind(), batch.count() - losers.cardinality(), batch.time(), body.flip());
    }
}
