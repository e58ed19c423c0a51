package dev.knotwork.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.cli.node.NextPages.Range;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NextPagesTest {
    private static final String LAYOUT = """
            PSYoungGen      total 1376256K, used 94372K [0x00000007a0000000, 0x0000000800000000, 0x0000000800000000)
             eden space 1179648K, 8% used [0x00000007a0000000,0x00000007a5c29030,0x00000007e8000000)
             from space 196608K, 0% used [0x00000007f4000000,0x00000007f5000000,0x0000000800000000)
             to   space 196608K, 0% used [0x00000007e8000000,0x00000007e8000000,0x00000007f4000000)
            ParOldGen       total 23592960K, used 1166K [0x0000000200000000, 0x00000007a0000000, 0x00000007a0000000)
             object space 23592960K, 0% used [0x0000000200000000,0x0000000200000000,0x00000007a0000000)
            """;

    @Test
    void itLooksTwiceAsFarAsTheLastCollectionCopiedAndStaysInEachSpace() {
        NextPages next = new NextPages();
        Range survivors = new Range(0x7e8000000L, 0x7f4000000L);
        Range eden = new Range(0x7a5c29030L, 0x7e8000000L);

        assertThat(next.after(LAYOUT)).containsExactly(new Range(0x200000000L, 0x210000000L), survivors, eden);
        assertThat(next.after(LAYOUT.replace(",0x0000000200000000,", ",0x0000000220000000,")))
                .containsExactly(new Range(0x220000000L, 0x262000000L), survivors, eden);
    }

    @Test
    void anotherCollectorsLayoutGivesNothing() {
        assertThat(new NextPages()
                        .after("garbage-first heap   total reserved 131072K, committed 131072K, used 2048K"
                                + " [0x00000000f8000000, 0x0000000100000000)\n region size 1024K, 2 young (2048K)"))
                .isEmpty();
    }

    @Test
    void noDamagedLayoutMakesItThrow() {
        Random random = new Random(1);
        for (int trial = 0; trial < 2000; trial++) {
            StringBuilder text = new StringBuilder(LAYOUT);
            for (int left = random.nextInt(8); left >= 0; left--) {
                int at = random.nextInt(text.length());
                text.replace(at, at + random.nextInt(2), "f0, [)\nx".substring(left, left + 1));
            }
            assertThat(new NextPages().after(text.toString()).size()).isIn(0, 3);
        }
    }
}
