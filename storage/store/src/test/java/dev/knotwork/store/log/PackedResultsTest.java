package dev.knotwork.store.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PackedResultsTest {
    private final Random random = new Random(1);

    /** Most values begin alike, and a few are empty, long or quite different. */
    private byte[] entryOf(int results) {
        byte[] stamp = new byte[400];
        random.nextBytes(stamp);
        ResultBatch batch = new ResultBatch();
        for (int i = 0; i < results; i++) {
            byte[] value = Arrays.copyOf(stamp, random.nextInt(50) == 0 ? random.nextInt(2) * 400 : 51);
            for (int at = random.nextInt(50) == 0 ? 0 : 43; value.length == 51 && at < 51; at++) {
                value[at] = (byte) random.nextInt();
            }
            batch.add(new Key(random.nextLong(), random.nextLong()), value);
        }
        return batch.finish(7);
    }

    private static byte[] pack(byte[] entry) {
        ByteBuffer packed = PackedResults.pack(entry, byte[]::new);
        byte[] bytes = new byte[packed.limit()];
        packed.get(bytes);
        return bytes;
    }

    @Test
    void anEntryComesBackTheSameFromHalfTheBytes() throws IOException {
        byte[] entry = entryOf(5000);
        byte[] packed = pack(entry);

        assertThat(packed).hasSizeLessThan(entry.length * 55 / 100);
        assertThat(PackedResults.unpack(packed, packed.length, entry.length)).isEqualTo(entry);
    }

    @Test
    void whatWouldGainNothingIsNotPacked() {
        ResultBatch batch = new ResultBatch();
        batch.add(new Key(1, 1), new byte[] {1});
        batch.add(new Key(2, 2), new byte[] {2});
        byte[] entry = batch.finish(7);
        assertThat(pack(entry)).isEqualTo(entry);
        assertThat(pack(new byte[0])).isEmpty();
    }

    @Test
    void aMangledOneIsRefusedOrGivesTheSameEntry() {
        for (int i = 0; i < 5000; i++) {
            byte[] entry = entryOf(30);
            byte[] packed = pack(entry);
            packed = Arrays.copyOf(packed, i % 2 == 0 ? packed.length : 1 + random.nextInt(packed.length + 30));
            packed[random.nextInt(packed.length)] = (byte) random.nextInt();
            try {
                assertThat(PackedResults.unpack(
                                packed, packed.length, entry.length - (i % 5 == 0 ? random.nextInt(99) : 0)))
                        .isEqualTo(entry);
            } catch (IOException expected) {
                // Any other exception fails the test.
            }
        }
    }
}
