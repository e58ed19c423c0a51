package dev.knotwork.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.knotwork.protocol.KeyMessage.Commit;
import dev.knotwork.values.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CommitGateTest {
    private static final byte[] MEGABYTE = new byte[1 << 20];

    private final List<Long> late = new ArrayList<>();
    private final CommitGate gate =
            new CommitGate(commit -> late.add(commit.key().low()));

    @Test
    void largeValuesWaitTheirTurnAndSmallOnesPass() {
        assertThat(admitted(12)).isEqualTo(8);
        assertThat(gate.admit(new Commit(new Key(1, 1), new byte[9]))).isTrue();

        gate.end(new Key(0, 9));
        assertThat(late).isEmpty();
        gate.end(new Key(0, 0));
        gate.end(new Key(0, 8));

        assertThat(late).containsExactly(8L, 10L);
    }

    @Test
    void aNewLinkGetsNoMoreAtOnceThanTheFirst() {
        admitted(12);

        gate.clear();

        assertThat(admitted(12)).isEqualTo(8);
    }

    private long admitted(int count) {
        return IntStream.range(0, count)
                .filter(number -> gate.admit(new Commit(new Key(0, number), MEGABYTE)))
                .count();
    }
}
