package dev.knotwork.values.content;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OriginsTest {
    private static final Key CALL = new Key(1, 2);
    private static final byte[] VALUE = {0x20, 7};

    @ParameterizedTest
    @CsvSource({"1001,1000", "1000,1000", "900,900", "899,1000"})
    void aShardReplacesATimeThatIsLateOrFarTooEarly(long proposed, long saved) {
        assertThat(dated(CALL, madeAt(proposed))).isEqualTo(madeAt(saved));
        assertThat(dated(CALL, Recomputable.marked(madeAt(proposed)))).isEqualTo(Recomputable.marked(madeAt(saved)));
        assertThat(dated(CALL, stamped(madeAt(proposed)))).isEqualTo(stamped(madeAt(saved)));
    }

    @Test
    void aCopyKeepsTheTimeOfItsOriginal() {
        byte[] copy = Origins.in(madeAt(5)).around(VALUE);

        assertThat(Origins.in(dated(CALL, copy)).made()).isEqualTo(5);
    }

    @Test
    void aChunkStaysAsItIsHoweverMuchItLooksLikeAResult() {
        Random random = new Random(1);
        byte[] whole = stamped(madeAt(2000));
        for (int i = 0; i < 20_000; i++) {
            byte[] changed = whole.clone();
            changed[random.nextInt(changed.length)] = (byte) random.nextInt();
            byte[] chunk = Arrays.copyOf(changed, random.nextInt(changed.length + 1));

            assertThat(dated(Key.ofContent(chunk), chunk)).isSameAs(chunk);
        }
    }

    private static byte[] madeAt(long millis) {
        return Origins.NONE.madeAt(millis).around(VALUE);
    }

    private static byte[] stamped(byte[] outcome) {
        return Recomputable.marked(Stamped.wrap(outcome, new byte[] {1, 2, 3}));
    }

    private static byte[] dated(Key key, byte[] value) {
        return Origins.dated(key, value, InstantSource.fixed(Instant.ofEpochMilli(1000)), 100);
    }
}
