package dev.knotwork.tests;

import static dev.knotwork.tests.ExpectedFailure.shows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.store.ResultStore;
import dev.knotwork.store.log.Batch;
import dev.knotwork.values.Key;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs that show in real stores, with no cluster around them. */
class KnownStoreBugsTest {
    private static final Key KEY = new Key(1, 2);
    private static final long BYTES = 1 << 20;

    private long entries;

    @Test
    @KnownBug("loss-during-growth")
    void aNewStripeDoesNotKeepAnAnswerThatItsSourceHasLostAndReplaced(@TempDir Path dir) throws Exception {
        try (ResultStore before = ResultStore.open(dir.resolve("before"), BYTES);
                ResultStore emptied = ResultStore.open(dir.resolve("emptied"), BYTES);
                ResultStore copy = ResultStore.open(dir.resolve("copy"), BYTES)) {
            saveAndCopy(before, 1, copy);
            assertThat(copy.get(KEY)).containsExactly(1);

            saveAndCopy(emptied, 2, copy);

            shows(() -> assertThat(copy.get(KEY)).containsExactly(2));
        }
    }

    private void saveAndCopy(ResultStore source, int value, ResultStore copy) throws IOException {
        Batch batch = new Batch();
        batch.add(KEY, new byte[] {(byte) value});
        source.apply(entries++, ByteBuffer.wrap(batch.finish(value)));
        for (byte[] entry :
                source.slices().page(copy.slices().request(0, 1, 0), BYTES).entries()) {
            copy.apply(entries++, ByteBuffer.wrap(entry));
        }
    }
}
