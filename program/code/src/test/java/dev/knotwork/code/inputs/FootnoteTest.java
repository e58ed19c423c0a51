package dev.knotwork.code.inputs;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.values.Key;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FootnoteTest {
    private static final Footnote SAMPLE = new Footnote(
            "0a1b",
            List.of(new Footnote.Library("/opt/our libs/libpréciser.so", "2c3d")),
            "4e5f",
            new Footnote.Harmed(Circumstances.CALL_LIMIT, "6a7b"),
            List.of(Key.ofContent(new byte[1])));

    @Test
    void itIsReadAsItWasWritten() {
        assertThat(Footnote.read(SAMPLE.toBytes())).isEqualTo(SAMPLE);
    }

    @Test
    void anEarlierReleasesAssumptionsHoldForNoBuild() {
        byte[] fileExists = {0, 0, 2, '/', 'a', 0, 4, 't', 'r', 'u', 'e'};

        assertThat(Footnote.read(fileExists).names()).isNotNull().doesNotMatch("\\p{XDigit}*");
    }

    @Test
    void damagedBytesAreReadAsAFootnoteThatSurvivesWriting() {
        Random random = new Random(56);
        for (int round = 0; round < 10_000; round++) {
            byte[] bytes = SAMPLE.toBytes();
            for (int hits = 1 + random.nextInt(4); hits > 0; hits--) {
                bytes[random.nextInt(bytes.length)] = (byte) (random.nextBoolean() ? 0 : random.nextInt());
            }
            Footnote read = Footnote.read(bytes);

            assertThat(Footnote.read(read.toBytes())).isEqualTo(read);
        }
    }
}
